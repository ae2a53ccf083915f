//! What the driver does next for a tick whose plan has not ended, given what the tick's batch shows.
//!
//! The driver stores the changed schedule at two places before it runs the errand. So whoever takes over knows of every
//! batch that has been made, and of every verdict that readers have been told.

use crate::run::{Order, Stage};
use crate::schedule::Schedule;
use crate::ticks::World;

/// What has become of a tick's batch, by the launcher that stands for its plan.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Batch {
    Unused,
    /// Somebody else has used its name.
    Taken,
    /// It takes the plan's lines.
    Open,
    /// A client has cancelled, closed or forgotten it, as this says, before its plan was known to have ended.
    GivenUp(&'static str),
    /// Its readers have been told that the plan has ended, perhaps with this error.
    Announced(Option<String>),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Errand {
    MakeBatch,
    /// Run the plan and launch its lines, and then call [`Schedule::end_plan`].
    Launch(Order),
    /// Cancel the plan, wait for its end, and then call [`Schedule::end_plan`] with this error.
    Stop(&'static str),
    /// Tell the batch's readers of the plan's end, and then call [`Schedule::note_announced`].
    Announce(Option<String>),
}

impl Schedule {
    /// With [`Batch::Unused`], the place in the tick's order must just have answered. If there is no errand, call it
    /// again for as long as the run is before [`Stage::Running`].
    pub fn decide(&mut self, due: i64, batch: &Batch, world: &World<'_>) -> Option<Errand> {
        if *batch == Batch::Unused {
            self.review_waiting(|run| run.due == due, world);
        }
        let run = self.run_at(due, &[Stage::Planning, Stage::Planned])?;
        if *batch != Batch::Unused {
            run.begin(world.now);
        }
        let Some(order) = &mut run.order else { return Some(Errand::Announce(run.error.clone())) };
        match batch {
            // Nothing has been launched, so the tick can still go to a successor.
            Batch::Unused => match (world.open_place)(order.place) {
                place if place == order.place => {
                    run.begin(world.now);
                    return Some(Errand::MakeBatch);
                }
                place => order.place = place,
            },
            Batch::Open => return Some(Errand::Launch(order.clone())),
            Batch::GivenUp(reason) => return Some(Errand::Stop(reason)),
            Batch::Taken => self.refuse(due, "the name of its batch had been used already"),
            // A verdict is stored before it is announced, so an earlier run has made this batch, under other settings.
            Batch::Announced(error) => {
                (run.keep, run.error) = (None, None);
                self.end_plan(due, error.as_deref(), world.now);
            }
        }
        None
    }
}
