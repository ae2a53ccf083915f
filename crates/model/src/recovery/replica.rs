//! One replica of a bare Raft. It consults `Recovery` at the points where the node's `Group` does.

use waypoint_node::NodeId;
use waypoint_node::recovery::{Answer, Position, Recovery};

use super::Flaw;

/// The term of each entry. With one leader a term, that and its index identify it.
pub type Log = Vec<u8>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub term: u8,
    pub vote: Option<u8>,
    pub log: Log,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Message {
    Question,
    Answer {
        term: u8,
        last: Position,
    },
    WantVote {
        term: u8,
        last: Position,
    },
    Vote {
        term: u8,
    },
    /// Carries a whole prefix of the leader's log, in place of Raft's entries and its consistency
    /// check.
    Append {
        term: u8,
        log: Log,
    },
    Appended {
        term: u8,
        length: usize,
    },
}

pub enum Outcome {
    Nothing,
    Reply(Message),
    Elected,
    Committed(Log),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    me: u8,
    pub disk: Disk,
    /// How many of the last entries a crash would lose. A leader sends them before it syncs.
    unsynced: usize,
    pub role: Role,
    pub recovery: Recovery,
}

pub fn node(replica: u8) -> NodeId {
    NodeId(replica.into())
}

impl Replica {
    pub fn start(me: u8, disk: Disk, peers: &[u8]) -> Replica {
        let recovery = Recovery::new(peers.iter().copied().map(node));
        Replica { me, disk, unsynced: 0, role: Role::Follower, recovery }
    }

    pub fn synced(&self) -> Disk {
        let mut disk = self.disk.clone();
        disk.log.truncate(disk.log.len() - self.unsynced);
        disk
    }

    pub fn last(&self) -> Position {
        let term = self.disk.log.last().copied().unwrap_or(0);
        Position { term: term.into(), index: self.disk.log.len() as u64 }
    }

    pub fn campaign(&mut self) {
        (self.disk.term, self.disk.vote) = (self.disk.term + 1, Some(self.me));
        (self.role, self.unsynced) = (Role::Candidate, 0);
    }

    pub fn propose(&mut self) {
        self.disk.log.push(self.disk.term);
        self.unsynced += 1;
    }

    pub fn handle(&mut self, from: u8, message: Message, flaw: Option<Flaw>) -> Outcome {
        // A replica syncs before it answers or counts any message.
        self.unsynced = 0;
        let outcome = match message {
            Message::Question => {
                Outcome::Reply(Message::Answer { term: self.disk.term, last: self.last() })
            }
            Message::Answer { term, last } => self.handle_answer(from, term, last, flaw),
            _ if !self.recovery.may_acknowledge() => Outcome::Nothing,
            Message::WantVote { term, last } => self.handle_want_vote(from, term, last, flaw),
            Message::Vote { term } if self.is(Role::Candidate, term) => {
                self.role = Role::Leader;
                self.propose();
                Outcome::Elected
            }
            Message::Append { term, log } if term >= self.disk.term => self.append(term, log, flaw),
            Message::Appended { term, length }
                if self.is(Role::Leader, term) && self.disk.log.get(length - 1) == Some(&term) =>
            {
                Outcome::Committed(self.disk.log[..length].to_vec())
            }
            _ => Outcome::Nothing,
        };
        self.recovery.handle_own_position(self.last());
        outcome
    }

    fn is(&self, role: Role, term: u8) -> bool {
        (self.role, self.disk.term) == (role, term)
    }

    fn learn_term(&mut self, term: u8) {
        if term > self.disk.term {
            (self.disk.term, self.disk.vote, self.role) = (term, None, Role::Follower);
        }
    }

    fn handle_answer(&mut self, from: u8, term: u8, last: Position, flaw: Option<Flaw>) -> Outcome {
        let answer = Answer { term: term.into(), position: last };
        if let Some(highest) = self.recovery.handle_answer(node(from), answer) {
            let term = highest as u8;
            self.learn_term(term);
            if self.disk.term == term && term > 0 && flaw != Some(Flaw::VoteAgain) {
                self.disk.vote.get_or_insert(self.me);
            }
        }
        Outcome::Nothing
    }

    fn handle_want_vote(
        &mut self,
        from: u8,
        term: u8,
        last: Position,
        flaw: Option<Flaw>,
    ) -> Outcome {
        if !self.recovery.may_vote_for(last) && flaw != Some(Flaw::VoteWhileBehind) {
            return Outcome::Nothing;
        }
        self.learn_term(term);
        let is_free = self.disk.vote.is_none_or(|vote| vote == from);
        if term < self.disk.term || !is_free || last < self.last() {
            return Outcome::Nothing;
        }
        self.disk.vote = Some(from);
        Outcome::Reply(Message::Vote { term })
    }

    fn append(&mut self, term: u8, log: Log, flaw: Option<Flaw>) -> Outcome {
        self.learn_term(term);
        self.role = Role::Follower;
        let length = log.len();
        if !self.disk.log.starts_with(&log) {
            self.disk.log = log;
            if flaw == Some(Flaw::GoodBeforeSync) && !self.recovery.is_done() {
                self.unsynced = 1;
                return Outcome::Nothing;
            }
        }
        Outcome::Reply(Message::Appended { term, length })
    }
}
