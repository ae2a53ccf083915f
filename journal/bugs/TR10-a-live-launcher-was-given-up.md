# TR10. A live launcher that reached only one node was given up

**How it showed.** A `launch` with idle input lost its links to two of three nodes. `results --wait` called it silent and exited 1.

**Found by** an independent tester (a model).

**Cause.** A roll call stood for 1 s, which is just the pause between beats. So each beat needed a new one, and with one node in reach that takes 15 s.

**Fix.** In both clients, a beat that is answered keeps the roll call standing through the pause.

**Test.** `verdicts:launcher-that-reaches-one-node` and `verdicts:python-launcher-that-reaches-one-node`.

**Cost.** While it launches, a client goes by a roll call for 2 s after the last response, instead of 1.
