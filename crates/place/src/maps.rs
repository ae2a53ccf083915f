//! Reading persistent maps from bytes that may be garbled.
//!
//! `imbl` reserves room for as many entries as the bytes claim to have, so one wrong byte could ask
//! for all of memory. This reads the same bytes as a list of pairs, which grows only as it is read.

use imbl::OrdMap;
use serde::{Deserialize, Deserializer};

use crate::ids::Name;

pub fn read<'de, D, V>(bytes: D) -> Result<OrdMap<Name, V>, D::Error>
where
    D: Deserializer<'de>,
    V: Deserialize<'de> + Clone,
{
    Ok(Vec::<(Name, V)>::deserialize(bytes)?.into_iter().collect())
}
