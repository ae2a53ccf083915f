# An OpenAPI document that cannot drift

**The problem.** `docs/api.md` was the only description of the API, and was kept by hand. It had already drifted: its table
of errors lacked `place_lost`.

## Options

- **A document by hand**, with a test of its paths. Nothing would hold the bodies to the types.
- **`aide`**, which infers from a handler's signature. Ours take a `Payload` and return a bare `Response`, so that a body is
  read within a bound and parsed off the runtime's threads. There is nothing to infer from.
- **`utoipa` with `utoipa-axum`** (chosen). The attribute on a handler is the only place that has its path, so the router and
  the document come from one list. It adds four crates.

Only the third was built. Written as `utoipa` suggests, each handler would repeat the token, three headers, its path's names
and its errors. Those are the guard's doing, so `http/openapi/` adds them to every operation, and an attribute is two or three lines.

An operation does not list which codes it can give. Most come from a place's reply, by a path that all handlers share, so
such a list could not be checked, and would go stale. It has `4XX` and `5XX`, and `Code` says the rest.

OpenAPI 3.1 cannot describe a stream. The schema under `application/x-ndjson` is that of one line.

## What other tools found

`openapi-spec-validator`, `schemathesis` (about 8,000 requests to a real node in its last two runs) and `openapi-python-client`:

| found | done |
|---|---|
| `Launch` was referred to and missing: the generator does not follow a type parameter's default | added, and a test follows every reference |
| a row whose value is `null` broke its own schema, since `Option` became *exactly* one of the value and `null` | amended |
| `Waypoint-Timeout: 1e200` was `invalid`, where 1e9 counted as 600 | the server clamps first |
| two routes ignored a malformed `Waypoint-Timeout` | they refuse it like the rest |
| limits on ids, owners and program names were not in the schemas | added |
| the generated client had no transactions and could not send source | the operations' schemas have names, and source is bytes |

There was no 500. What `schemathesis` still reports is meant:

- refusals that no schema can foresee, such as a syntax error or an expired session, and 503 for a timeout of zero;
- `5.0` is refused for an integer, and an unsigned integer is accepted above 2^63, though its format is `int64`, which generators know;
- an empty body is taken for an empty program;
- a wrong method is 404 `no_such_route` and not 405, as it has been from the start.

`openapi-python-client` leaves the lines of the three streams untyped.

## Codes

One table in `client/src/api/problem.rs` gives each code's status, meaning and remedy. A test pins the names and statuses, and
another requires that `docs/api.md` has the table made from it. `cli/tests/api/errors.rs` sends every operation in the document
every kind of bad request. `hyper` answers bytes that are not HTTP before any of our code runs, so those alone have no body.
