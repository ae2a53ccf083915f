//! Client sessions, which make a write apply only once even if the client sends it again.
//!
//! The place assigns the session ids and never reuses one. It can therefore tell an expired session
//! from a new one, and answer that the session has expired instead of applying a write twice. The ids follow the
//! time of day, so that this holds even if the place goes on from an old copy of its data.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use waypoint_machine::Answer;

use crate::agent::resident::answer_bytes;
use crate::command::Once;
use crate::common::sizes;
use crate::ids::{SessionId, Timestamp};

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
    pub(crate) all: BTreeMap<SessionId, Session>,
    pub(crate) first: Option<SessionId>,
    pub(crate) newest: u64,
    pub(crate) uses: u64,
    /// When idle sessions were last looked for, and the value of `uses` then.
    pub(crate) last_sweep: (Timestamp, u64),
    pub(crate) answer_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Session {
    pub(crate) last_number: u64,
    /// Run-length encoded, since a bulk load's are all alike.
    pub(crate) last_answers: Vec<(Answer, u32)>,
    pub(crate) has_dropped_answers: bool,
    pub(crate) last_use: u64,
}

pub enum Recalled {
    New,
    Applied(Vec<Answer>),
    /// The write has applied, and its answers have been dropped to make room.
    AnswersGone,
    Superseded,
    Expired,
}

impl Session {
    pub fn answer_bytes(&self) -> u64 {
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
        // A failure is short, and must not be taken for a write that has applied.
        let applied = self
            .all
            .values_mut()
            .filter(|it| !matches!(it.last_answers[..], [(Answer::Error(..), _)]));
        let large = applied.filter(|it| it.answer_bytes() >= bytes_min);
        let Some(idlest) = large.min_by_key(|session| session.last_use) else { return false };
        self.answer_bytes = self.answer_bytes.saturating_sub(idlest.answer_bytes());
        (idlest.last_answers, idlest.has_dropped_answers) = (Vec::new(), true);
        true
    }

    /// The session's position among those that are kept, counting from 1.
    pub fn rank(&self, session: SessionId) -> Option<u64> {
        self.all.contains_key(&session).then(|| self.all.range(..=session).count() as u64)
    }

    pub fn newest(&self) -> SessionId {
        SessionId(self.newest)
    }

    pub fn may_have_opened(&self, session: SessionId) -> bool {
        self.first.is_some_and(|first| (first..=self.newest()).contains(&session))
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
        let mut last_answers = Vec::from_iter(runs.map(|run| (run[0].clone(), run.len() as u32)));
        last_answers.shrink_to_fit();
        let session = Session {
            last_number: once.number,
            last_answers,
            has_dropped_answers: false,
            last_use: self.uses,
        };
        let (old_total, new_bytes) = (self.answer_bytes, session.answer_bytes());
        let old_bytes = self.all.insert(once.session, session).map_or(0, |it| it.answer_bytes());
        self.answer_bytes = (old_total + new_bytes).saturating_sub(old_bytes);
        while self.answer_bytes > ANSWERS_BYTES_MAX
            && self.drop_idlest_answers(ANSWERS_BYTES_MAX / SESSIONS_MAX as u64)
        {}
    }

    pub fn recall(&self, once: Once) -> Recalled {
        let Some(session) = self.all.get(&once.session) else { return Recalled::Expired };
        match once.number.cmp(&session.last_number) {
            std::cmp::Ordering::Greater => Recalled::New,
            std::cmp::Ordering::Equal if session.has_dropped_answers => Recalled::AnswersGone,
            std::cmp::Ordering::Equal if once.number > 0 => {
                let expand =
                    |(answer, count): &(Answer, u32)| vec![answer.clone(); *count as usize];
                Recalled::Applied(session.last_answers.iter().flat_map(expand).collect())
            }
            _ => Recalled::Superseded,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_copy_does_not_give_out_the_id_of_a_session_that_it_never_knew() {
        let (mut sessions, mut copy) = (Sessions::default(), Sessions::default());
        sessions.open(Timestamp(1), Timestamp(1_000));
        copy.open(Timestamp(1), Timestamp(2_000));
        let once = Once { session: sessions.newest(), number: 1 };
        assert!(matches!(copy.recall(once), Recalled::Expired));
    }

    #[test]
    fn a_flood_of_sessions_displaces_only_those_that_have_long_been_idle() {
        let mut sessions = Sessions::default();
        let is_kept = |sessions: &Sessions| {
            matches!(sessions.recall(Once { session: SessionId(1), number: 1 }), Recalled::New)
        };
        for second in 0..250 {
            (0..100).for_each(|_| sessions.open(Timestamp(second * 1_000_000), Timestamp(0)));
            assert!(second >= 120 || is_kept(&sessions));
        }
        assert!(!is_kept(&sessions));
        (0..SESSIONS_MAX).for_each(|_| sessions.open(Timestamp(250_000_000), Timestamp(0)));
        assert!(sessions.all.len() <= SESSIONS_MAX);
    }
}
