//! The one number that versions everything that nodes store and send.
//!
//! A binary supports a range of versions, and says so when it greets a peer. The cluster map names the version in
//! use, and each place's log switches to that with a `Change::Version`. Until the map names a version, nobody may
//! write or send what only that version has. So a later version adds to this one only in these ways:
//!
//! - a variant at the end of an enum,
//! - an entry in a list of [`Options`],
//! - a change to what a record does, in a state whose `version` is high enough.
//!
//! This binary writes nothing older than version 14. A cluster that is older is upgraded with its nodes stopped
//! (`server/src/stopped_upgrade.rs`), so only stored records and states can have an earlier version.
//!
//! The first release had a number for each format: 10 for places, 11 for packets and 12 for directories.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// The newest version that this binary has, and that of a new cluster.
pub const VERSION: u8 = if cfg!(feature = "trial-version") { 17 } else { VERSION_16 };

/// What this version added is used only where the place's state, or the cluster map, has at least this version.
pub const VERSION_16: u8 = 16;

/// Likewise.
pub const VERSION_15: u8 = 15;

/// The oldest in which this binary runs. A record that was stored before it keeps the meaning that it had.
pub const VERSION_14: u8 = 14;

/// The first byte of records, states and packets. Later versions only add to this one, so they keep it.
pub const BASE_VERSION: u8 = super::encoding::FORMAT_VERSION;

/// The versions in which this binary can take part in a cluster. It also reads older data, and converts that.
pub const SUPPORTED_VERSIONS: RangeInclusive<u8> = VERSION_14..=VERSION;

/// The last field of a struct that later versions may extend. It is encoded as an empty list.
///
/// `postcard` writes no names, so a new field would change the bytes of every value. To add one, replace this by a
/// `Vec` of that struct's own enum. A value without options then has the same bytes as before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Length", into = "Length")]
pub struct Options;

#[derive(Serialize, Deserialize)]
#[serde(rename = "Options")]
enum Length {
    Zero,
}

impl From<Length> for Options {
    fn from(_: Length) -> Options {
        Options
    }
}

impl From<Options> for Length {
    fn from(_: Options) -> Length {
        Length::Zero
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn options_are_an_empty_list_and_an_unknown_one_is_refused() {
        let encode = |list: &[u8]| postcard::to_stdvec(list).unwrap();
        assert_eq!(postcard::to_stdvec(&Options).unwrap(), encode(&[]));
        assert_eq!(postcard::from_bytes(&encode(&[])), Ok(Options));
        assert!(postcard::from_bytes::<Options>(&encode(&[0])).is_err());
    }
}
