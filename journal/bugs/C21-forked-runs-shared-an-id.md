# C21. In the Python fixture, a forked process got the result of another's run

**How it showed.** Four forked processes each called `cluster.run(echo, number)`, and all four got the first one's result, with no error.

A review of the clients found it.

**Cause.** The fixture numbers its runs from 1, and a forked process counts on from where its parent was. So several processes used one id, and the first launch with an id wins.

**Fix.** In any process but the one that made the cluster, a run's id also has a random part (`python/waypoint/testing/cluster.py`).

**Test.** `test_forked_processes_get_the_results_of_their_own_runs`, in `python/tests/test_misuse.py`.

**Cost.** None.
