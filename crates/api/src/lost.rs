//! Declaring a place lost, and what that means for a batch's results.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Code, Page, Problem};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct DeclareLost {
    // It gives up a place that still serves (journal/bugs/K8-salvage.md), or the last that knows the
    // closed batches (journal/bugs/K16-forgotten-name-reopens.md). Its gain was not measured. It is off
    // because the first destroys a working place, and the second lets a forgotten batch run again.
    // Use it only when that is acceptable.
    /// Give the place up even if it still serves, or is the last that knows the closed batches.
    pub force: bool,
}

/// How far the loss recovery has got. The declaration itself is committed in any case.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "stage", rename_all = "snake_case")]
pub enum Loss {
    Counting {
        /// Places that the loss recovery needs, and that do not answer.
        silent: Vec<String>,
    },
    /// Every agent that was lost has been reported.
    Counted,
}

/// What a reader has learned of lost homes. It is told last, after every outcome that survives.
#[derive(Default)]
pub struct Losses {
    /// Those that may have had launches of the batch.
    homes: BTreeSet<String>,
    stand_ins: BTreeSet<String>,
    /// How many outcomes each has no room for, if any.
    awaited: BTreeMap<String, u64>,
    is_known: bool,
}

impl Losses {
    /// Turns a page that says that its home is lost into that home's last.
    pub fn note(&mut self, page: &mut Page) {
        self.is_known |= !page.outcomes.is_empty() || page.running > 0;
        if page.error.take_if(|problem| problem.code == Code::PlaceLost).is_some() {
            self.homes.insert(page.home.clone());
            self.awaited.extend((page.awaited > 0).then(|| (page.home.clone(), page.awaited)));
            page.finished = true;
        } else if page.is_stand_in {
            self.stand_ins.insert(page.home.clone());
        }
    }

    /// A batch of which no trace is left cannot be told from one that never was. A launcher is a trace too.
    pub fn problem(&self, batch: &str, has_launchers: bool) -> Option<Problem> {
        let list = |homes: &BTreeSet<String>| Vec::from_iter(homes.iter().cloned()).join(", ");
        if !self.awaited.is_empty() {
            let homes = list(&self.awaited.keys().cloned().collect());
            return Some(awaited_outcomes(self.awaited.values().sum(), &homes));
        }
        let message = if !self.homes.is_empty() {
            format!(
                "launches of `{batch}` that started at {} may be missing, since they may have \
                 left no trace anywhere else; every other launch has its outcome",
                list(&self.homes)
            )
        } else if !self.is_known && !has_launchers && !self.stand_ins.is_empty() {
            let homes = list(&self.stand_ins);
            format!("nothing is known of `{batch}`, whose records may have been lost with {homes}")
        } else {
            return None;
        };
        Some(Problem::new(Code::PlaceLost, message))
    }
}

pub fn awaited_outcomes(count: u64, homes: &str) -> Problem {
    let message = format!(
        "{count} of the outcomes at {homes} cannot be read yet, because the place that stands in has \
         no room for them"
    );
    let remedy = "enlarge its nodes' disks or forget other batches, and read again".to_owned();
    Problem { remedy, ..Problem::new(Code::PlaceLost, message) }
}
