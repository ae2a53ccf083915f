//! Every kind of key that a place stores. A key begins with its kind's number, and no number is reused.

/// The state, apart from all that has keys of its own.
pub const HEADER: &[u8] = &[0];
/// `length of the table's name | that name | the row's key`, with the row's JSON.
const ROW: u8 = 1;

/// What the keys of all the table's rows begin with.
pub fn rows_of(table: &str) -> Vec<u8> {
    postcard::to_extend(table, vec![ROW]).expect("writing to a vector cannot fail")
}
