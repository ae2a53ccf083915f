//! An undo that began before the cluster had format 15 is not cut, although nothing has recorded that it is one.

use serde_json::{Value, json};
use waypoint_machine::Module;
use waypoint_place::{Command, Limits};

use crate::world::{A, HOME, World, the_launch};

const PARTS: &str = "
from contextlib import ExitStack, contextmanager
def undo(): travel('b'); sleep(20); travel('a'); stock.add('freed', 1)
def work(): travel('b'); sleep(1e6)
def by(start, *rest): travel('b'); start(*rest).join()
def release(): spawn(undo).join()
class Lease:
    def __enter__(self): pass
    def __exit__(self, *_): agent(self.end).join()
    def end(self): undo()
@contextmanager
def ending(action):
    try: yield
    finally: action()
";

/// The prelude as an earlier release would have built it.
pub fn without_marks(prelude: &Module) -> Module {
    crate::tickets::without_name(prelude, b"_MARKS_EVERY_CLEANUP")
}

/// Upgrades and cancels while the undo sleeps, beside a worker that must be cancelled.
fn freed(is_of_earlier_release: bool, block: &str) -> Option<Value> {
    let mut world = World::new();
    world.builds_without_marks = is_of_earlier_release;
    world.edit_directory(|it| it.cluster_version = 14);
    world.launch(Limits::default(), &format!("{PARTS}def main():\n    spawn(work)\n    {block}"));
    world.pass(5.0);
    world.edit_directory(|it| it.cluster_version = 15);
    world.pass(5.0);
    world.ask(HOME, Command::Cancel(the_launch()));
    world.pass(30.0);
    assert_eq!(world.summary(HOME).agents, 0, "{block}");
    assert!(world.finish().reports().all(|it| it.is_cancellation()), "{block}");
    world.row(A, "freed")
}

#[test]
fn an_agent_that_an_earlier_releases_cleanup_has_started_is_spared() {
    for block in [
        "try: pass\n    finally: agent(undo).join()",
        "try: pass\n    finally: spawn(undo)",
        "try: pass\n    finally: release()",
        "try: pass\n    finally: spawn(lambda: undo()).join()",
        "try: pass\n    finally: agent(by, spawn, by, agent, undo).join()",
        "def local(): undo()\n    try: pass\n    finally: agent(local).join()",
        "with Lease(): pass",
        "with ExitStack() as it: it.callback(release)",
    ] {
        assert_eq!(freed(true, block), Some(json!(1)), "{block}");
    }
}

#[test]
fn an_agent_that_a_cleanup_does_not_start_is_cancelled() {
    let block = "def other(): undo()\n    it = spawn(other)\n    try: it.join()\n    finally: it or other()";
    assert_eq!(freed(true, block), None);
}

#[test]
#[should_panic(expected = "left == right")]
fn known_issue_an_earlier_releases_undo_is_spared_although_its_cleanup_does_not_name_it() {
    assert_eq!(
        freed(true, "with ending(lambda: spawn(lambda: undo()).join()): pass"),
        Some(json!(1))
    );
}

#[test]
#[should_panic(expected = "left == right")]
fn known_issue_an_undo_is_spared_that_this_release_has_started_in_format_14() {
    assert_eq!(freed(false, "try: pass\n    finally: release()"), Some(json!(1)));
}
