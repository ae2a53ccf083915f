//! Keeping a function that must consider a whole struct from forgetting a new field.

/// Compiles only if every field is listed, as one that the function deals with, or one that it has no need of.
macro_rules! account_for_fields {
    ($kind:ident: $value:expr; handles: $($handled:ident)+; ignores: $($ignored:ident)+) => {
        let $kind { $($handled: _,)+ $($ignored: _,)+ } = $value;
    };
}
pub(crate) use account_for_fields;
