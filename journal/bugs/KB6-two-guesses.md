# KB6. Two guesses: a range of surrogates, and the payload of a NaN

**How it showed.** An installed package's literal with a range of surrogates was taken for a pattern, whatever its use, and so had other characters. A NaN's payload is silently dropped if another agent packs it.

**Found by** a model that read the code and [LA5](LA5-five-silent-differences.md).

**The cause.** A string cannot hold a surrogate, and a float keeps no payload. The mark that refuses to pack such a NaN belongs to the agent, and not to the value.

**The fix.** The literal stays only if all that its module does with it is to make the pattern of a function of `re`. Elsewhere it is `Unsupported`.
The first attempt refused the statement, and the survey of packages showed that `pygments.unistring` could then not be imported. So a global that is only assigned such a literal is left unbound, and it is reading it that is `Unsupported`.

**The NaN is still open.** Nothing was built. A mark on the value would be lost in `x + 1`, so a message must carry the sender's mark, and that changes the format of messages. Refusing to send any NaN from such an agent would stop stored programs that never pack one.

**The test.** `a_range_of_surrogates_is_only_for_re` in `compiler/tests/packages.rs`. `known_issue_another_agent_does_not_drop_the_payload_of_a_nan` in `conformance/tests/agents/corners.rs` is expected to fail.

**What it cost.** A package that keeps such a pattern in one module and compiles it in another is `Unsupported`, as the lexers of `pygments` that use `allexcept` are.
