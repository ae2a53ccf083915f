# KB6. Two guesses: a range of surrogates, and the payload of a NaN

**How it showed.** An installed package's literal with a range of surrogates was taken for a pattern, whatever its use, and so had other characters. A NaN's payload is silently dropped if another agent packs it.

**Found by** a model that read the code and [LA5](LA5-five-silent-differences.md).

**The cause.** A string cannot hold a surrogate, and a float keeps no payload. The mark that refuses to pack such a NaN belongs to the agent, and not to the value.

**The fix.** The literal stays only if all that its module does with it is to make the pattern of a function of `re`. Elsewhere it is `Unsupported`.
The first attempt refused the statement, and the survey of packages showed that `pygments.unistring` could then not be imported. So a global that is only assigned such a literal is left unbound, and it is reading it that is `Unsupported`.

**The NaN.** A mark on the value would be lost in `x + 1`, so a parcel that has a NaN passes its sender's mark on (`number/nan_payloads.rs`). That needs no new format: the mark is a last object to which nothing refers, and which older nodes ignore.
So until the upgrade is final, and in stored programs, the payload can still be dropped.

**The test.** `a_range_of_surrogates_is_only_for_re` in `compiler/tests/packages.rs`, and `conformance/tests/agents/corners.rs`.

**What it cost.** A package that keeps such a pattern in one module and compiles it in another is `Unsupported`, as the lexers of `pygments` that use `allexcept` are.
