# CL3. A cancel whose body named one launch cancelled the batch.

**How it showed.** `POST /v1/batches/b/cancel` with `{"id": "a1"}` gave 200, and all 20 launches were cancelled.

**Found by** an independent tester (a model).

**Cause.** A route without a body or a query never looked at either. `PUT /v1/nodes/{node}` also ignored unknown fields, and the name in its body.

**Fix.** After routing, the node refuses any field, parameter or condition that the route's OpenAPI description lacks.

**Test.** `test_no_route_ignores_a_field_or_a_parameter` in `python/tests/test_answers.py`. It tries every route.

**Cost.** A client that sent such input now gets `invalid`.
