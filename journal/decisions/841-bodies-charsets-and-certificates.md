# 841. Nothing in a response stops an agent

## The problem

A gzip body was read as text (PR23). `charset=utf8mb4` was `Unsupported`, after the POST had had its effect (PR31). So was half a surrogate pair in JSON, which a search for other causes found.
A certificate from `openssl req -x509` could not be bound (PR25).

## Codings

The driver decodes gzip, deflate, Brotli and zstd, a layer at a time, each within 16 MiB and the node's shared room. So stored agents gain too.

| option | verdict |
|---|---|
| Ask for `gzip, deflate`, as `requests` does | Many servers then change their ETags, which breaks a working `If-Match`. We ask for `identity`, and decode what comes anyway. |
| Raise from the call if a body cannot be decoded | The program would lose the status of a POST, and the leader could not withhold a proxy's 503 with a stale header. |
| Leave `Content-Encoding` on such a body, and raise when it is read | Chosen. `.raw` has the bytes. |

## Charsets

A name that the language lacks counts as none, so the body must be valid UTF-8. The charsets of seven bits would pass that test as garbage, and raise `ValueError`.
The library must ask whether a name is known. A new native would not link on a node of 0.3, and a list in Python would repeat some 400 names. So it names an error handler, which old nodes ignore for valid text.

## Certificates

HTTPS uses the verifier of databases. A certificate that is itself trusted is accepted after its dates and its name are checked. Unlike curl, we still refuse one that an authority has signed if it has no `subjectAltName` or is marked `CA:TRUE`, because webpki checks chains.
