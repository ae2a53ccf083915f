//! Work that may hang, done in order on a thread of its own, so that the caller can stop waiting for it.

use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use crate::process::spawn_critical;

pub struct SideThread<J> {
    jobs: Sender<J>,
    results: Receiver<io::Result<()>>,
    unfinished: usize,
}

impl<J: Send + 'static> SideThread<J> {
    pub fn start(
        name: &'static str,
        work: impl FnMut(J) -> io::Result<()> + Send + 'static,
    ) -> io::Result<SideThread<J>> {
        let ((jobs, queue), (report, results)) = (channel(), channel());
        spawn_critical(name, move || queue.iter().map(work).for_each(|it| _ = report.send(it)))?;
        Ok(SideThread { jobs, results, unfinished: 0 })
    }

    pub fn send(&mut self, job: J) {
        self.jobs.send(job).expect("the thread outlasts its queue");
        self.unfinished += 1;
    }

    /// The result of the last job, or `None` if it has not ended within this time.
    pub fn wait(&mut self, patience: Duration) -> Option<io::Result<()>> {
        let (began, mut result) = (Instant::now(), Ok(()));
        while self.unfinished > 0 {
            result = self.results.recv_timeout(patience.saturating_sub(began.elapsed())).ok()?;
            self.unfinished -= 1;
        }
        Some(result)
    }
}
