# CF11. `https://token@host` sends a login that has no colon

**How it showed.** The header had `token` in base64, where basic authentication requires `token:`. A service that takes its key as the user's name would answer 401.

**Found by** an independent tester (a model), from the code.

**Cause and fix.** `bound_headers`, in `outside/src/http.rs`, encoded the URL's text as it stood. It now adds the colon if there is none.

**Test.** `a_login_without_a_password_has_its_colon`, in that file.

**Cost.** A service that wants no colon needs a bound `Authorization` header.
