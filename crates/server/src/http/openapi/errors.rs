//! The error codes, as a table for people and as data for programs.

use serde_json::{Value, json};
use waypoint_api::Code;

pub fn code_schema() -> Value {
    let facts = |code: &Code| {
        let facts = json!({
            "status": code.http_status(),
            "retry": code.is_transient(),
            "meaning": code.meaning(),
            "remedy": code.remedy(),
        });
        (name(*code), facts)
    };
    json!({
        "type": "string",
        "enum": Code::ALL,
        "description": format!("Codes may be added, but never change.\n\n{}", table()),
        "x-codes": Code::ALL.iter().map(facts).collect::<Value>(),
    })
}

/// In Markdown, as `docs/api.md` has it.
pub fn table() -> String {
    let mut table = "| code | status | retry | meaning |\n|---|---|---|---|\n".to_owned();
    for &code in Code::ALL {
        let (name, status, meaning) = (name(code), code.http_status(), code.meaning());
        let retry = if code.is_transient() { "yes" } else { "no" };
        table += &format!("| `{name}` | {status} | {retry} | {meaning} |\n");
    }
    table
}

pub fn name(code: Code) -> String {
    json!(code).as_str().expect("a code is a string").to_owned()
}
