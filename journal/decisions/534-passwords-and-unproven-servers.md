# 534: Passwords and unproven servers

## The problem

Whoever answered at a database's address could ask for the password in clear, and get it (KN25).

## The options

| | |
|---|---|
| Verify the certificate by default. | The strongest. But after an upgrade, agents would wait at every stored binding whose server has no trusted certificate, although SCRAM never sends the password. |
| Require channel binding. | It needs TLS too. |
| **Refuse only the request for a clear password,** unless the certificate was verified or the URL says `sslmode=disable`. | Only bindings that leaked the password stop working. |

tokio-postgres has no setting for that, so a connector of ours does the negotiation and watches the server's first message.

MD5 is still taken, because it is the default of PostgreSQL 13. With it, as with SCRAM, an impostor can try to guess the password from the exchange. Only `verify-full` prevents that.
