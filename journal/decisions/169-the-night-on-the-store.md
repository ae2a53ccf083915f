# The full night on the store

## The question

Does the plain full night end within 35 minutes on one idle machine of 32 cores, with a flat rate and flat memory, now that outcomes are on disk? It last took 45 minutes on 15 small machines.
Our own machine has nine builds on it, so this borrows one of that size, and no more.
