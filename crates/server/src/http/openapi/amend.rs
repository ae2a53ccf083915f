//! Where the generator's schemas differ from what `serde` does.

use serde_json::{Value, json};

use super::entries;

pub fn amend(schemas: &mut Value) {
    let operations = schemas["Operation"]["oneOf"].as_array_mut();
    operations.into_iter().flatten().for_each(deny_unknown_fields);
    merge_null_into_json(schemas);
}

/// It overlooks this attribute on an enum.
fn deny_unknown_fields(schema: &mut Value) {
    if let Some(properties) = schema.get_mut("properties") {
        entries(properties).for_each(|(_, property)| deny_unknown_fields(property));
        schema["additionalProperties"] = json!(false);
    }
}

/// It makes an `Option` *exactly* one of its type and `null`, and a JSON value can be both.
fn merge_null_into_json(schema: &mut Value) {
    if schema.pointer("/oneOf/0/$ref").is_some_and(|it| it == "#/components/schemas/Json") {
        *schema = schema["oneOf"][0].take();
    }
    entries(schema).for_each(|(_, inner)| merge_null_into_json(inner));
}
