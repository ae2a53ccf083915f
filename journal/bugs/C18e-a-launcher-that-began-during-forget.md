# C18e. `forget` succeeded beside a launcher that began while it waited for a place.

**How it showed.** A place was out for a few seconds, so `forget` waited. A `launch` into the batch began meanwhile. When the place returned, the batch was forgotten.

A review of C18d's fix found it.

**Cause.** The leases were read only before the checks that need every place, and those can take as long as the request's timeout.

**Fix.** The leases are read again at the end of the last check, while no place takes launches. If one is open, the node answers `unavailable`, and the next try finds out whether that launcher lives.

**Test.** The case `clients:forget-spares-a-launcher-that-began-while-it-waited`.

**Cost.** `forget` reads the leases once more.
