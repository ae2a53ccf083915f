# DN8. A silent first address hid a service's second

**How it showed.** A name had two addresses, and the first dropped its packets. Calls waited for ever.

An independent tester (a model) found it.

**The cause.** The addresses were tried in turn, all within one time limit, and each attempt began with the first again.

**The fix.** They are raced, as in RFC 8305. One that accepts the connection and then hangs in TLS hides no other either.

**The tests.** `no_address_that_refuses_or_is_silent_hides_a_later_one`, in `crates/outside/src/http/addresses.rs`.

**What it cost.** Each new connection waits 0.25 s for each silent address.
