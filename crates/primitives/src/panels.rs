//! Panels: which of a cluster's registrars keep the claims of one batch.
//!
//! A batch waits while any of its registrars is down. So many registries are divided into *panels*, which have
//! their replicas on different nodes, and a batch uses only the one that its name chooses.
//!
//! Records name the registrars only as a range of places, so the panels follow from that range. This is part of the
//! format. No cluster before format 15 has a range with panels.

use std::ops::Range;

pub const PANELS: u32 = 5;
/// So many registries form a single panel. They are enough for more launches than any client can send.
pub const UNDIVIDED_MAX: u32 = 24;

/// Registrars that begin with the first place are ordinary places, and no registries.
pub fn has_panels(registrars: &Range<u32>) -> bool {
    registrars.start > 0 && registrars.len() as u32 > UNDIVIDED_MAX
}

/// The batch's own registrars, given all those of the cluster.
pub fn panel_of(batch: &str, registrars: &Range<u32>) -> Range<u32> {
    if !has_panels(registrars) {
        return registrars.clone();
    }
    let hash = blake3::hash(batch.as_bytes());
    let bits = u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is 32 bytes"));
    let width = registrars.len() as u32 / PANELS;
    let start = registrars.start + bits % PANELS * width;
    start..start + width
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_registrars_of_earlier_formats_are_one_panel() {
        for registrars in [0..1, 0..600, 6..15, 600..624] {
            assert_eq!(panel_of("monday", &registrars), registrars);
        }
    }

    #[test]
    fn batches_are_dealt_among_all_the_panels() {
        let panels = (0..100).map(|it| panel_of(&format!("night-{it}"), &(600..630)));
        let panels = BTreeSet::from_iter(panels.map(|it| (it.start, it.end)));
        assert_eq!(panels, [(600, 606), (606, 612), (612, 618), (618, 624), (624, 630)].into());
    }
}
