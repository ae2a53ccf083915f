//! Corrects the generated schemas where they differ from what `serde` does, or would produce a poor
//! client.

use serde_json::{Value, json};

use super::entries;

pub fn amend(schemas: &mut Value) {
    name_operations(schemas);
    merge_null_into_json(schemas);
}

/// Generators of clients make a class for each, and some fail on one that has no name.
fn name_operations(schemas: &mut Value) {
    let mut variants = schemas["Operation"]["oneOf"].take();
    for variant in variants.as_array_mut().into_iter().flatten() {
        deny_unknown_fields(variant);
        let (first, rest) = variant["required"][0].as_str().expect("it is tagged").split_at(1);
        let name = format!("{}{rest}Operation", first.to_uppercase());
        let reference = json!({"$ref": format!("#/components/schemas/{name}")});
        schemas[name] = std::mem::replace(variant, reference);
    }
    schemas["Operation"]["oneOf"] = variants;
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
