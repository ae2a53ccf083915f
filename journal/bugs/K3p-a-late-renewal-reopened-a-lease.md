# K3p. In the Python client, a last renewal could reopen a lease that had finished

**How it showed.** A review of the clients suspected it from the code, and a test that holds up the renewing thread confirmed it. It was not seen in plain use. `results` would have taken the launcher for dead, and failed, although the batch was whole.

**The cause.** The renewing thread checked that the lease had not ended, and then took the next number. If the launcher finished between the two, `sending` had a higher number than `finished`.

**The fix.** It takes the number first.

**The test** is `test_a_renewal_that_is_made_as_the_lease_ends_does_not_reopen_it`, in `python/tests/test_client.py`.

**What it cost.** Nothing.
