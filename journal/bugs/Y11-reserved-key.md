# Y11. One odd key made a whole batch's results and a whole table unreadable.

**How it showed.** An agent returned or stored a dict with the key `$serde_json::private::RawValue`. `results` and `table dump` then exited 2.

An independent review of the language reported this bug before the round of fixes.

**Cause.** `serde_json` reserves that key, and refuses to read raw JSON that has it. Escaping the `$` does not help, because the check decodes
escapes.

**Fix.** The API's `Json` keeps its own text. Before `serde_json` reads a body or an answer, such a key gets one more underscore, which `Json` takes
off again. So the value passes exactly in both directions.

**Test.** `a_key_that_serde_reserves_passes_in_both_directions` in `crates/api/src/json.rs`.

**Cost.** Two more searches through each value's text.
