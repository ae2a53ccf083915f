# RI2. A reader got more tables than its owner, and `node add` dropped a certificate that was needed.

**How it showed.** An owner had an expired token for all tables, and a later, revoked one for one table. A new reader got all tables. By reading only: `node add` deleted the new certificate after any error, although an earlier try might have added the node.

**Found by** a review (a model).

**Cause.** The search for the owner's latest token skipped revoked ones. `node add` took a refusal for final.

**Fix.** If the latest token was revoked, the reader's tables must be named. The certificate stays, and is issued again if a later `node add` wins that name.

**Test.** `a_reader_does_not_get_the_tables_of_an_earlier_token`, and `a_refused_node_keeps_its_certificate`.

**Cost.** A refused `node add` leaves a file beside `ca.key`.
