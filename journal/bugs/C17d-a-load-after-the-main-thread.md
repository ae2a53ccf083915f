# C17d. `Client.load` failed once the main thread had ended

**How it showed.** A review of the clients found it. A script started a thread that called `load`, and did not join it. The thread raised `RuntimeError`, no row was loaded, and the script exited 0.

**The cause.** `load` used a `ThreadPoolExecutor`, which refuses work from the moment that the main thread ends. So did the search for a node of the right cluster, after a stranger had answered.

**The fix.** Both start their own threads (`python/waypoint/client/threads.py`).

**The test** is `test_a_thread_may_load_after_the_main_one_has_ended`, in `python/tests/test_client.py`.

**What it cost.** Nothing. If several places fail, `load` now raises the error that came first, and does not wait for the places before it in the input.
