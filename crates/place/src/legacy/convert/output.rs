//! The output of running launches. Old lines have no stamps, so they keep their order, and come before all new ones.

use std::collections::BTreeMap;

use super::Convert;
use crate::agent::output::{Mark, Printed};
use crate::ids::{AgentId, Stamp};
use waypoint_place_v10 as v10;

fn marks(letters: &v10::command::LettersPrinted) -> BTreeMap<AgentId, Mark> {
    let mark = |letters| Mark { letters, stamp: Stamp::NONE };
    letters.counts.iter().map(|(machine, count)| (*machine, mark(*count))).collect()
}

pub fn of_launch(old: &v10::home::launch::Launch) -> Printed {
    let (restored, after_gap) =
        old.output_after_gap.split_at_checked(old.restored_bytes).unwrap_or_default();
    let mut printed = Printed::around_gap(&[&old.output, restored].concat(), after_gap);
    if old.has_lost_an_agent || old.has_lost_letters {
        printed.note_gap(Stamp::NONE);
    }
    if old.has_lost_letters || old.letters_printed.is_some() {
        let losses = printed.losses.get_or_insert_default();
        losses.marks = Some(old.letters_printed.as_deref().map(marks).unwrap_or_default());
        losses.streamed_bytes = old.output.len();
    }
    printed
}

impl Convert for v10::command::Printed {
    type New = Printed;

    fn convert(self) -> Printed {
        let mut printed = Printed::around_gap(&self.text, "");
        printed.stop_at(marks(&self.letters));
        printed
    }
}
