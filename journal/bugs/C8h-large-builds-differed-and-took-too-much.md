# C8h. A node gave a module that only a function imports the default budget, and let an owner's builds take most of its host

**How it showed.** With `--fuel 300000000`, a program with such a module was `done` under the command, and failed when the Python client sent it. Before [C8g's fix](C8g-large-builds.md) both worked.
And on a host of 3,000 MB, one owner's builds made a node grow to 2,545 MB, where they had made it grow to 1,142 MB.

Who found it was not recorded.

**Cause.** A node tries the default budget first. If such a module exhausts that, the build still succeeds, and leaves the module for each agent to run. Also, each of the node's two compilers could take a third of the host.

**Fix.** A build says whether any module ran out, and the node then builds again with the larger budget. An owner's large build may take only a sixth of the host.

**Tests.** `test_a_raised_budget_is_also_that_of_a_module_that_only_a_function_imports` in `python/tests/test_client.py`, and the one in `crates/server/src/http/uploads.rs`.

**Cost.** On a small host, an owner's large build is refused sooner, and the refusal says how much memory the node can spare.
