//! Client sessions, which make a write apply only once even if the client sends it again.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use waypoint_machine::Answer;

use crate::agent::resident::answer_bytes;
use crate::command::Once;
use crate::sizes;
use waypoint_primitives::ids::{SessionId, Timestamp};

/// This many are kept however long they have been idle.
const IDLE_SESSIONS_MAX: usize = 2048;
/// Others are kept for at least this long, so that a client can ride out a fault.
const IDLE_TIME_MIN: Duration = Duration::from_secs(120);
/// Beyond this many, the idlest are forgotten all the same.
const SESSIONS_MAX: usize = 65_536;
/// Beyond this total of answers, the idlest session that has large answers loses them. It can still
/// make new writes.
const ANSWERS_BYTES_MAX: u64 = 32 << 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sessions {
    pub all: BTreeMap<SessionId, Session>,
    pub first: Option<SessionId>,
    pub newest: u64,
    pub uses: u64,
    /// When idle sessions were last looked for, and the value of `uses` then.
    pub last_sweep: (Timestamp, u64),
    pub answer_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Session {
    pub last_number: u64,
    /// Run-length encoded, since a bulk load's are all alike.
    pub last_answers: Vec<(Answer, u32)>,
    pub last_use: u64,
}

impl Session {
    fn answer_bytes(&self) -> u64 {
        let size = |(answer, _): &(Answer, u32)| sizes::ANSWER_RUN + answer_bytes(answer);
        self.last_answers.iter().map(size).sum::<usize>() as u64
    }
}

impl Sessions {
    pub fn size_bytes(&self) -> u64 {
        self.answer_bytes + (self.all.len() * sizes::SESSION) as u64
    }

    /// Drops the answers of the session that has been idle longest, among those with answers of at least
    /// this size. Returns whether there were any.
    fn drop_idlest_answers(&mut self, bytes_min: u64) -> bool {
        let large = self.all.values_mut().filter(|it| it.answer_bytes() >= bytes_min);
        let Some(idlest) = large.min_by_key(|session| session.last_use) else { return false };
        self.answer_bytes = self.answer_bytes.saturating_sub(idlest.answer_bytes());
        idlest.last_answers = Vec::new();
        true
    }

    pub fn newest(&self) -> SessionId {
        SessionId(self.newest)
    }

    /// Forgets the sessions that have had no use since this one, except for the `kept` newest.
    fn expire_unused_since(&mut self, last_use: u64, kept: usize) {
        let mut idlest = Vec::from_iter(self.all.iter().map(|(id, it)| (it.last_use, *id)));
        idlest.sort_unstable();
        idlest.truncate(idlest.len().saturating_sub(kept));
        for (_, id) in idlest.into_iter().take_while(|(used, _)| *used <= last_use) {
            let bytes = self.all.remove(&id).map_or(0, |it| it.answer_bytes());
            self.answer_bytes = self.answer_bytes.saturating_sub(bytes);
        }
    }

    pub fn open(&mut self, now: Timestamp, time_of_day: Timestamp) {
        let (swept_at, uses_then) = self.last_sweep;
        if now.since(swept_at) >= IDLE_TIME_MIN {
            self.expire_unused_since(uses_then, IDLE_SESSIONS_MAX);
            self.last_sweep = (now, self.uses);
        }
        if self.all.len() >= SESSIONS_MAX {
            self.expire_unused_since(u64::MAX, SESSIONS_MAX / 8 * 7);
        }
        self.newest = time_of_day.0.max(self.newest + 1);
        self.first.get_or_insert(SessionId(self.newest));
        self.remember(Once { session: self.newest(), number: 0 }, Vec::new());
    }

    pub fn remember(&mut self, once: Once, answers: Vec<Answer>) {
        self.uses += 1;
        let runs = answers.chunk_by(|left, right| left == right);
        let last_answers = runs.map(|run| (run[0].clone(), run.len() as u32)).collect();
        let session = Session { last_number: once.number, last_answers, last_use: self.uses };
        let (old_total, new_bytes) = (self.answer_bytes, session.answer_bytes());
        let old_bytes = self.all.insert(once.session, session).map_or(0, |it| it.answer_bytes());
        self.answer_bytes = (old_total + new_bytes).saturating_sub(old_bytes);
        while self.answer_bytes > ANSWERS_BYTES_MAX
            && self.drop_idlest_answers(ANSWERS_BYTES_MAX / SESSIONS_MAX as u64)
        {}
    }
}
