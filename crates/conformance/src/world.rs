//! The semantics of agents, written as plainly as possible: a host in which nothing fails. Between
//! any two of its turns an agent exists only as an image.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use waypoint_machine::{
    Answer, Budget, Ending, Failure, Machine, Output, Problem, Program, RefusalReason, Request,
    Stop, TableOperation, add_json,
};

use crate::Mode;

const PLACES: [&str; 4] = ["depot-0", "depot-1", "depot-2", "depot-3"];
const TURNS_MAX: usize = 100_000;

#[derive(Clone, Serialize, Deserialize)]
struct Waiting {
    place: String,
    image: Bytes,
    on: Wait,
}

/// The agents of releases are stored with these, so a new variant goes last.
#[derive(Clone, Serialize, Deserialize)]
enum Wait {
    Start,
    Answered(Answer),
    Message { is_timed: bool },
    Call,
    End(Bytes),
}

pub struct World {
    program: Arc<Program>,
    mode: Mode,
    agents: VecDeque<(Bytes, Waiting)>,
    /// Messages, calls and replies, each with its sender.
    mailboxes: BTreeMap<Bytes, VecDeque<(Bytes, Bytes)>>,
    callers: BTreeMap<Bytes, Bytes>,
    pub outcomes: BTreeMap<Bytes, Answer>,
    tables: BTreeMap<String, BTreeMap<String, String>>,
    handles: u8,
    pub output: String,
    pub failures: Vec<Failure>,
    /// The size of each image that has hopped.
    pub hop_bytes: Vec<usize>,
}

/// A world between two turns, without its program and its output.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Pause {
    agents: VecDeque<(Bytes, Waiting)>,
    mailboxes: BTreeMap<Bytes, VecDeque<(Bytes, Bytes)>>,
    callers: BTreeMap<Bytes, Bytes>,
    outcomes: BTreeMap<Bytes, Answer>,
    tables: BTreeMap<String, BTreeMap<String, String>>,
    handles: u8,
}

impl World {
    /// Launches `main`, and runs until nothing more can happen.
    pub fn run(program: Arc<Program>, mode: Mode) -> World {
        let mut world = World::launch(program, mode);
        world.finish();
        world
    }

    /// A world in which `main` is about to start.
    pub fn launch(program: Arc<Program>, mode: Mode) -> World {
        let mut world = World::resume(program, mode, Pause::default());
        let handle = world.new_handle();
        let main =
            Machine::launch(world.program.clone(), "[]", &handle, Budget::default()).unwrap();
        world.park(PLACES[0], &main, Wait::Start);
        world
    }

    pub fn resume(program: Arc<Program>, mode: Mode, pause: Pause) -> World {
        let Pause { agents, mailboxes, callers, outcomes, tables, handles } = pause;
        let (output, failures, hop_bytes) = Default::default();
        World {
            program,
            mode,
            agents,
            mailboxes,
            callers,
            outcomes,
            tables,
            handles,
            output,
            failures,
            hop_bytes,
        }
    }

    pub fn pause(self) -> Pause {
        let World { agents, mailboxes, callers, outcomes, tables, handles, .. } = self;
        Pause { agents, mailboxes, callers, outcomes, tables, handles }
    }

    /// Runs until nothing more can happen, and counts the turns.
    pub fn finish(&mut self) -> usize {
        (0..TURNS_MAX).find(|_| !self.turn()).expect("the agents come to rest")
    }

    fn new_handle(&mut self) -> Bytes {
        self.handles += 1;
        vec![self.handles].into()
    }

    fn park(&mut self, place: &str, machine: &Machine, on: Wait) {
        let waiting = Waiting { place: place.to_owned(), image: machine.save().unwrap(), on };
        self.agents.push_back((machine.handles().pop().unwrap(), waiting));
    }

    /// Runs one agent to its next wait, and says whether any could run.
    pub fn turn(&mut self) -> bool {
        let can_run = |(me, waiting): &(Bytes, Waiting)| match &waiting.on {
            Wait::Start | Wait::Answered(_) => true,
            Wait::Message { is_timed } => {
                *is_timed || self.mailboxes.get(me).is_some_and(|queue| !queue.is_empty())
            }
            Wait::Call => self.mailboxes.get(me).is_some_and(|queue| !queue.is_empty()),
            Wait::End(other) => self.outcomes.contains_key(other),
        };
        let Some(next) = self.agents.iter().position(can_run) else { return false };
        let (me, waiting) = self.agents.remove(next).unwrap();
        let mut machine =
            Machine::restore(self.program.clone(), waiting.image, Budget::default()).unwrap();
        match waiting.on {
            Wait::Start => {}
            Wait::Answered(answer) => machine.resume(answer),
            Wait::End(other) => machine.resume(self.outcomes[&other].clone()),
            Wait::Message { .. } => machine.resume(self.take_message(me)),
            Wait::Call => {
                self.callers.insert(me.clone(), self.mailboxes[&me][0].0.clone());
                machine.resume(self.take_message(me));
            }
        }
        while self.serve(&waiting.place, &mut machine) {}
        true
    }

    fn take_message(&mut self, me: Bytes) -> Answer {
        let Some((_, parcel)) = self.mailboxes.entry(me).or_default().pop_front() else {
            return Answer::Missing;
        };
        Answer::Parcel(parcel)
    }

    /// Runs the machine to its next stop, and says whether its step goes on.
    fn serve(&mut self, place: &str, machine: &mut Machine) -> bool {
        let mut output = Vec::new();
        let stop = self.mode.drive(machine, &mut output);
        for piece in output.into_iter().chain(machine.take_output()) {
            let Output::Text(text) = piece;
            self.output += &text;
        }
        let me = machine.handles().pop().unwrap();
        let outcome = match stop {
            Stop::Request(request) => return self.request(place, machine, me, request),
            Stop::Ended(Ending::Json(value)) => Answer::Json(value),
            Stop::Ended(Ending::Parcel(value)) => Answer::Parcel(value),
            Stop::Failed(failure) => {
                let answer = failure.answer();
                self.failures.push(*failure);
                answer
            }
            Stop::Paused | Stop::Built | Stop::Import(_) => {
                panic!("an agent stopped with {stop:?}")
            }
        };
        self.outcomes.insert(me, outcome);
        machine.resume(Answer::Ended);
        machine.has_caller()
    }

    fn request(&mut self, place: &str, machine: &mut Machine, me: Bytes, request: Request) -> bool {
        let wait = match request {
            Request::Go { place: destination, .. } if PLACES.contains(&destination.as_str()) => {
                return self.hop(machine, me, destination);
            }
            Request::Go { .. } => Wait::Answered(Answer::Refused(RefusalReason::Unknown)),
            Request::Sleep { .. } | Request::SleepUntil { .. } => Wait::Answered(Answer::Done),
            Request::Receive { timeout_seconds } => {
                Wait::Message { is_timed: timeout_seconds.is_some() }
            }
            Request::TakeCall => Wait::Call,
            Request::Join { agent, .. } => Wait::End(agent),
            Request::Call { server, call } => {
                self.post(me, server, call);
                Wait::Message { is_timed: false }
            }
            Request::RemoteTable { place, name, operation } => {
                Wait::Answered(self.table(&place, &name, operation))
            }
            Request::Outside { name, .. } => {
                Wait::Answered(Answer::Error(waypoint_machine::Problem::NoSuchResource, name))
            }
            immediate => {
                machine.resume(self.answer(place, me, immediate));
                return true;
            }
        };
        self.park(place, machine, wait);
        false
    }

    fn hop(&mut self, machine: &mut Machine, me: Bytes, place: String) -> bool {
        let Some(image) = machine.capture_traveller() else { return true };
        self.hop_bytes.push(image.len());
        self.agents.push_back((me, Waiting { place, image, on: Wait::Answered(Answer::Arrived) }));
        machine.resume(Answer::Departed);
        machine.has_caller()
    }

    fn post(&mut self, from: Bytes, to: Bytes, parcel: Bytes) -> Answer {
        self.mailboxes.entry(to).or_default().push_back((from, parcel));
        Answer::Done
    }

    fn answer(&mut self, place: &str, me: Bytes, request: Request) -> Answer {
        match request {
            Request::IsBound { .. } => Answer::Missing,
            Request::Here => Answer::Text(place.to_owned()),
            Request::Places => Answer::Json(format!("{PLACES:?}")),
            Request::Now | Request::SteadyClock => Answer::Number(0.0),
            Request::Random { bytes } => Answer::Bytes(vec![0; bytes].into()),
            Request::Table { name, operation } => self.table(place, &name, operation),
            Request::NewHandle => Answer::Bytes(self.new_handle()),
            Request::Send { to, message } => self.post(me, to, message),
            Request::Reply { reply } => self.post(me.clone(), self.callers[&me].clone(), reply),
            Request::Spawn { task, .. } => {
                let handle = self.new_handle();
                let child = Machine::spawn(self.program.clone(), task, &handle, Budget::default());
                self.park(place, &child.unwrap(), Wait::Start);
                Answer::Bytes(handle)
            }
            wait => panic!("{wait:?} is a wait"),
        }
    }

    fn table(&mut self, place: &str, name: &str, operation: TableOperation) -> Answer {
        if name != "inventory" {
            return Answer::Error(Problem::NoSuchResource, name.to_owned());
        }
        let rows = self.tables.entry(place.to_owned()).or_default();
        match operation {
            TableOperation::Check => {}
            TableOperation::Put { key, value } => drop(rows.insert(key, value)),
            TableOperation::Clause { .. } => unreachable!("only clients have these"),
            TableOperation::Delete { key } => drop(rows.remove(&key)),
            TableOperation::Get { key } => {
                return rows.get(&key).cloned().map_or(Answer::Missing, Answer::Json);
            }
            TableOperation::Add { key, amount } => {
                let row = rows.entry(key).or_insert_with(|| "0".to_owned());
                *row = add_json(row, &amount).unwrap();
                return Answer::Json(row.clone());
            }
            TableOperation::Scan { prefix, after, limit }
            | TableOperation::Page { prefix, after, limit } => {
                let wanted = rows
                    .iter()
                    .filter(|(key, _)| key.starts_with(&prefix) && Some(*key) > after.as_ref());
                let wanted = wanted.take(limit.map_or(usize::MAX, |limit| limit as usize));
                let mut found = waypoint_machine::Rows::default();
                wanted.for_each(|(key, value)| found.push(key, value));
                return Answer::Rows(found.into());
            }
        }
        Answer::Done
    }
}
