//! An undo that began before the cluster had format 15 is not cut, although nothing has recorded that it is one.

use serde_json::{Value, json};
use waypoint_machine::Module;
use waypoint_place::{Command, Limits};

use crate::world::{A, HOME, World, the_launch};

const PARTS: &str = "
def undo(): travel('b'); sleep(20); travel('a'); stock.add('freed', 1)
def work(): travel('b'); sleep(1e6)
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
fn an_agent_that_only_an_earlier_releases_cleanup_can_have_started_is_spared() {
    for block in [
        "try: pass\n    finally: agent(undo).join()",
        "try: pass\n    finally: spawn(undo)",
        "def release(): spawn(undo).join()\n    try: pass\n    finally: release()",
        "try: pass\n    finally: spawn(lambda: undo()).join()",
        "def by(start, *rest): travel('b'); start(*rest).join()
    try: pass\n    finally: agent(by, spawn, by, agent, undo).join()",
        "def local(): undo()\n    try: pass\n    finally: agent(local).join()",
        "with Lease(): pass
class Lease:
    def __enter__(self): pass
    def __exit__(self, *_): agent(self.end).join()
    def end(self): undo()",
    ] {
        assert_eq!(freed(true, block), Some(json!(1)), "{block}");
    }
}

#[test]
fn a_worker_is_cancelled_although_a_cleanup_names_its_function() {
    for (start, cleanup) in [
        ("spawn(undo)", "it or undo()"),
        ("spawn(undo)", "it or spawn(undo)"),
        ("spawn(lambda: spawn(undo).join())", "it or spawn(undo)"),
        ("spawn(globals()['UNDO'.lower()])", "it or spawn(undo)"),
    ] {
        let block = format!("it = {start}\n    try: it.join()\n    finally: {cleanup}");
        assert_eq!(freed(true, &block), None, "{block}");
    }
    for block in [
        "from contextlib import ExitStack, suppress
    with suppress(Exception), ExitStack() as it: it.callback(spawn(undo).join)",
        "jobs = []\n    @lambda it: jobs.append(it) or it\n    def job() -> None: undo()
    try: spawn(jobs[0]).join()\n    finally: jobs or spawn(job)",
    ] {
        assert_eq!(freed(true, block), None, "{block}");
    }
}

#[test]
#[should_panic(expected = "left == right")]
fn known_issue_an_earlier_releases_undo_is_spared_although_other_code_names_it() {
    let block = "action = undo\n    try: pass\n    finally: spawn(action)";
    assert_eq!(freed(true, block), Some(json!(1)));
}

#[test]
#[should_panic(expected = "left == right")]
fn known_issue_an_undo_is_spared_that_this_release_has_started_in_format_14() {
    assert_eq!(freed(false, "try: pass\n    finally: spawn(undo)"), Some(json!(1)));
}
