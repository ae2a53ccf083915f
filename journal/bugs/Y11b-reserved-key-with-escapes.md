# Y11b. Input that spelled the reserved key with an escape was refused.

**How it showed.** `{"\u0024serde_json::private::RawValue": 1}` is valid JSON, but `run`, `launch`, `table load` and an HTTP `PUT` refused it with "unsupported nesting of RawValue".

Who found it was not recorded.

**Cause.** [Y11's fix](Y11-reserved-key.md) searched for the key's plain spelling, and `serde_json` compares the decoded key.

**Fix.** Each key that begins with `$`, in either spelling, is decoded before it is compared. The text still passes exactly.

**Test.** `a_reserved_key_passes_however_it_is_spelled` in `crates/api/src/json.rs`.

**Cost.** A text that contains `\u00` gets one more pass over its strings.
