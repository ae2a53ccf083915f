//! The interpreter.

mod callback;
mod operator;
