//! Something that is worked out from shards once, and holds until they change.

use std::ops::Deref;
use std::sync::OnceLock;

#[derive(Default)]
pub struct Memo<T>(OnceLock<T>);

impl<T> Clone for Memo<T> {
    /// Shards are copied to be changed, so the copy is empty.
    fn clone(&self) -> Memo<T> {
        Memo(OnceLock::new())
    }
}

impl<T> Deref for Memo<T> {
    type Target = OnceLock<T>;

    fn deref(&self) -> &OnceLock<T> {
        &self.0
    }
}
