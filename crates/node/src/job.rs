//! Work that is too long for the node's own thread.

#[derive(Debug)]
pub struct Job {}

#[derive(Debug)]
pub struct JobDone {}

impl Job {
    pub fn run(self) -> JobDone {
        JobDone {}
    }

    /// Whether it runs an agent, and so may take as long as its fuel lasts. A host should not let
    /// such jobs occupy all of its workers.
    pub fn is_step(&self) -> bool {
        false
    }
}
