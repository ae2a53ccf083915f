//! Client sessions, which make a write apply only once even if the client sends it again.
//!
//! The place assigns the session ids and never reuses one. It can therefore tell an expired session
//! from a new one, and answer that the session has expired instead of applying a write twice.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use waypoint_machine::Answer;

use crate::command::Once;
use crate::ids::SessionId;

/// Beyond this many, the one that has been idle longest is forgotten.
const SESSIONS_MAX: usize = 2048;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sessions {
    all: BTreeMap<SessionId, Session>,
    opened: u64,
    uses: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Session {
    last_number: u64,
    /// Run-length encoded, since a bulk load's are all alike.
    last_answers: Vec<(Answer, u32)>,
    last_use: u64,
}

pub enum Recalled {
    New,
    Applied(Vec<Answer>),
    Superseded,
    Expired,
}

impl Sessions {
    pub fn newest(&self) -> SessionId {
        SessionId(self.opened)
    }

    pub fn open(&mut self) {
        if self.all.len() >= SESSIONS_MAX {
            let idlest =
                self.all.iter().min_by_key(|(_, session)| session.last_use).map(|(id, _)| *id);
            idlest.and_then(|id| self.all.remove(&id));
        }
        self.opened += 1;
        self.remember(Once { session: self.newest(), number: 0 }, Vec::new());
    }

    pub fn remember(&mut self, once: Once, answers: Vec<Answer>) {
        self.uses += 1;
        let runs = answers.chunk_by(|left, right| left == right);
        let last_answers = runs.map(|run| (run[0].clone(), run.len() as u32)).collect();
        self.all.insert(
            once.session,
            Session { last_number: once.number, last_answers, last_use: self.uses },
        );
    }

    pub fn recall(&self, once: Once) -> Recalled {
        let Some(session) = self.all.get(&once.session) else { return Recalled::Expired };
        match once.number.cmp(&session.last_number) {
            std::cmp::Ordering::Greater => Recalled::New,
            std::cmp::Ordering::Equal if once.number > 0 => {
                let expand =
                    |(answer, count): &(Answer, u32)| vec![answer.clone(); *count as usize];
                Recalled::Applied(session.last_answers.iter().flat_map(expand).collect())
            }
            _ => Recalled::Superseded,
        }
    }
}
