# Blank bindings in backups (KN28)

A backup had every binding whole. It must lose the secrets, keep each resource's identity, and at format 13 still load in ca691e6b. Only the last option was built.

| option | |
|---|---|
| Encrypt the secrets with a key that is kept apart | A backup is for the loss of a site, which may take the key too. ca691e6b could not read it. |
| Leave the names unbound | Waiting calls would raise, and format 13 forgets a database's counts at an unbinding, so transactions would be repeated unnoticed. |
| Remove only the password or the headers | The calls would go out without them, and agents would act on the service's 401. |
| Blank every binding | Simplest, but a restore that is safe today, of bindings with no secret, would stop working. |
| **Bind the name to an address where nothing can listen, unless it is a bare address** | No format changes. To any release it is a resource that is down, and binding again is the usual change of password. |

The test for a bare address lists what is harmless, so an unknown option counts as a secret. A host's name does not, since `resource list` shows it. A service that admits callers by their network address is
as open to a restored cluster as to anything else on that network.

A database's blank keeps the hash of its location, by which the place knows it again after an unbinding. For `host=… password=…` that hash covers the password, and could be used to guess it, so it is left out.

The replica does the blanking, so no secret reaches the client. A replica that still runs ca691e6b does not.
