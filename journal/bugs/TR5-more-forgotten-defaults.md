# TR5: A corrected default was still ignored

**Found by:** An independent tester (a model), on real processes.

**How it showed:** After a rate of 19 became 20, the agent ended with 19. The function had converted its parameter, or was called as `Base.method(self)`, or through a top-level `partial`.

**Cause:** The fix of [TN7](TN7-a-running-default.md) looked only at a parameter that still held its default, and counted a receiver for every call of a method.

**Fix:** A parameter that the frame may have assigned, or has finished with, counts too. A receiver is counted only if the caller's frame shows that the method was bound. A changed `partial` counts as a changed default. An argument that came by position is refused if its parameter has moved. Both hold for the fields of a dataclass too.

**Test:** The last four tests of `crates/conformance/tests/migration/replaced.rs`, and the choices `share`, `rebate` and `parameters` of `features.txt`.

**Cost:** An image does not keep a launch's arguments. So if `main` has assigned a parameter, its default cannot be corrected, even for a launch that gave a value.
