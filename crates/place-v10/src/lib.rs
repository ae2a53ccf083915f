//! Version 10 of a place's state and records, and what each record does to the state.
//!
//! **This is frozen.** One replica may have applied a record with the released binary, and another will apply it with
//! this code, so even a fix would make them differ. Mend the state in `place/src/legacy/convert/` instead.
//!
//! It shares only `waypoint-primitives` and a few types of the machine with the live code. The test below notices if one of those changes, and
//! it must then be copied here.

#![allow(clippy::len_without_is_empty, reason = "nothing is added here")]

pub mod agent;
pub mod command;
pub mod home;
pub mod ledger;
pub mod letter;
pub mod record;
pub mod rows;
mod sizes;
pub mod state;
pub mod tables;

pub const VERSION: u8 = 10;

#[cfg(test)]
mod tests {
    use waypoint_formats::Format;

    use super::record::Change;
    use super::state::State;

    #[test]
    fn records_and_states_are_as_released() {
        let format = Format::default().with_fact("version", super::VERSION);
        format.with::<Change>().with::<State>().assert_reads_released("f37bc3b1/places");
    }
}
