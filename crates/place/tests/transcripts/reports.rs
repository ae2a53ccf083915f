//! What is kept of an agent that fails, and what becomes of a launch whose child fails or is lost.

use std::sync::Arc;

use waypoint_machine::{Budget, Encoding, FrameReport, Machine, SavedState, Stop};
use waypoint_place::{Command, InspectQuery, Kill, Limits, Outcome, Reply, Report, View};

use crate::talk::lose;
use crate::world::{A, B, HOME, World, failures, result, the_launch};

/// Far more than a report shows of a variable.
const FINDINGS: &str = "findings = ['finding %d' % n for n in range(100_000)]";

fn inspect(world: &mut World, query: InspectQuery) -> View {
    let Reply::View(view) = world.ask(HOME, Command::Inspect(Box::new(query))) else {
        panic!("there is no view")
    };
    *view
}

fn saved_state(world: &mut World, child: Option<u64>) -> Option<SavedState> {
    let mut bytes = Vec::new();
    loop {
        let wanted =
            InspectQuery::SavedState { launch: the_launch(), child, from: bytes.len() as u64 };
        let View::SavedState(part) = inspect(world, wanted) else { panic!() };
        let (part, bytes_left) = part?;
        bytes.extend_from_slice(&part.bytes);
        if bytes_left == 0 {
            return Some(SavedState { bytes: bytes.into(), ..part });
        }
    }
}

/// As a new leader of the home gives them.
fn whole_frames(world: &mut World, child: Option<u64>) -> Vec<FrameReport> {
    world.fail_over(HOME);
    let saved = saved_state(world, child).expect("the state was kept");
    let Some(program) = saved.needed_program() else { return vec![saved.text_frame()] };
    assert!(world.state(HOME).programs().contains(&program), "its code is kept too");
    saved.frames(world.program(program), 4 << 20).unwrap()
}

fn variable<'a>(frames: &'a [FrameReport], name: &str) -> &'a str {
    let mut variables = frames.iter().flat_map(|frame| &frame.variables);
    &variables.find(|(each, _)| each == name).unwrap_or_else(|| panic!("no `{name}`")).1
}

fn assert_has_all_findings(frames: &[FrameReport]) {
    let all: Vec<String> = (0..100_000).map(|number| format!("'finding {number}'")).collect();
    assert!(variable(frames, "findings") == format!("[{}]", all.join(", ")));
}

fn launched(limits: Limits, source: &str) -> World {
    let mut world = World::new();
    world.launch_with(limits, source, "[\"order 17\"]");
    world
}

fn main_report(outcome: &Outcome) -> &Report {
    outcome.result.as_ref().unwrap_err()
}

/// `b` is cut off after a second, and then declared lost.
fn lose_b(world: &mut World) {
    world.pass(1.0);
    world.unreachable = Some(B);
    lose(world, B, A);
}

/// The lost place still holds what it held, so `World::finish` would object.
fn outcome(world: &mut World) -> Option<Arc<Outcome>> {
    world.pass(60.0);
    match inspect(world, InspectQuery::Launch { launch: the_launch(), agents: Vec::new() }) {
        View::Ended(outcome) => Some(outcome),
        _ => None,
    }
}

#[test]
fn every_kind_of_failure_keeps_the_whole_state_until_the_batch_is_forgotten() {
    for (ending, kind) in [
        ("1 / 0", "ZeroDivisionError"),
        ("'abc'.__sizeof__", "Unsupported"),
        ("while True: pass", "BudgetExceeded"),
        ("'x' * 10**12", "BudgetExceeded"),
        ("receive()", "Cancelled"),
        ("agent(receive)", "Cancelled"),
        ("agent(receive).join()", "Cancelled"),
        ("try: receive()\n    finally: print()", "Cancelled"),
    ] {
        let source = format!("def main(order):\n    {FINDINGS}\n    travel('b')\n    {ending}\n");
        let mut world = launched(Limits { fuel: 10_000_000, ..Limits::default() }, &source);
        world.pass(5.0);
        world.ask(HOME, Command::Cancel(the_launch()));
        let outcome = world.finish();
        assert_eq!(failures(&outcome)[0], kind, "{ending}");
        assert!(postcard::to_stdvec(&outcome).unwrap().len() < 2000, "results stay short");
        assert_has_all_findings(&whole_frames(&mut world, None));

        world.ask(HOME, Command::Forget("batch".into()));
        assert!(world.state(HOME).programs().is_empty());
        assert!(world.state(HOME).encode().len() < 2000);
    }
}

#[test]
fn an_exception_keeps_every_frame_that_it_left_as_it_was_then() {
    let source = format!(
        "
def descend(depth):
    return descend(depth - 1) if depth else 1 / 0
def main(order):
    travel('b')
    {FINDINGS}
    descend(500)
"
    );
    let mut world = launched(Limits::default(), &source);
    world.finish();
    let frames = whole_frames(&mut world, None);
    assert_eq!(frames.len(), 502);
    assert_eq!(variable(&frames[501..], "depth"), "0");
    assert_has_all_findings(&frames[..1]);
}

#[test]
fn no_size_or_depth_cuts_a_variable_short() {
    let many: String = (0..200).map(|number| format!("    v{number} = {number}\n")).collect();
    let source = format!(
        "
class Box:
    pass
def main(order):
{many}
    deep = []
    for _ in range(50_000):
        deep = [deep]
    huge, text, box = 10**5000, 'é' * 100_000, Box()
    box.itself = box
    running = (n for n in range(3))
    next(running)
    raise ValueError
"
    );
    let mut world = launched(Limits::default(), &source);
    world.finish();
    let frames = whole_frames(&mut world, None);
    assert_eq!(variable(&frames, "v199"), "199");
    assert!(variable(&frames, "deep") == "[".repeat(50_001) + &"]".repeat(50_001));
    assert!(variable(&frames, "huge") == format!("1{}", "0".repeat(5000)));
    assert!(variable(&frames, "text") == format!("'{}'", "é".repeat(100_000)));
    assert_eq!(variable(&frames, "box"), "<test.Box object {'itself': ...}>");
}

#[test]
fn shared_values_that_would_fill_any_memory_are_written_once() {
    let source = "
def main(order):
    twice = ['leaf']
    for _ in range(100):
        twice = [twice, twice]
    raise ValueError
";
    let mut world = launched(Limits::default(), source);
    world.finish();
    let frames = whole_frames(&mut world, None);
    let twice = variable(&frames, "twice");
    assert!(twice.starts_with("[#100=[#99=[") && twice.ends_with(", #99#], #100#]"), "{twice}");
    assert!(twice.contains("[#1=['leaf'], #1#]"), "{twice}");
}

#[test]
fn a_failed_child_is_shown_in_full_while_its_parent_waits() {
    for start in ["spawn", "agent"] {
        let source = format!(
            "
def child():
    {FINDINGS}
    raise KeyError('sku')
def main(order):
    {start}(child)
    receive()
"
        );
        let mut world = launched(Limits::default(), &source);
        assert_eq!(outcome(&mut world), None, "it would wait on machines that never fail, too");
        let running =
            inspect(&mut world, InspectQuery::Launch { launch: the_launch(), agents: Vec::new() });
        let View::Running { failures, .. } = running else { panic!() };
        assert_eq!(failures[0].failure.kind, "KeyError");
        let listed = inspect(&mut world, InspectQuery::Failures("batch".into()));
        let View::Failures { count: 0, failed_children: 1, children_of_running, .. } = listed
        else {
            panic!("{listed:?}")
        };
        assert_eq!(children_of_running[0].agent, failures[0].agent);
        assert_has_all_findings(&whole_frames(&mut world, Some(0)));

        world.ask(HOME, Command::Cancel(the_launch()));
        world.finish();
        assert_has_all_findings(&whole_frames(&mut world, Some(0)));
    }
}

#[test]
fn a_child_whose_first_step_is_dropped_keeps_what_it_was_spawned_with() {
    let source = "
def child(rows):
    while True: pass
def main(order):
    spawn(child, list(range(1000)))
";
    let mut world = launched(Limits { fuel: 1_000_000, ..Limits::default() }, source);
    let outcome = world.finish();
    assert_eq!(failures(&outcome), ["BudgetExceeded"]);
    assert_eq!(variable(&outcome.failures[0].failure.frames, "function"), "<function child>");
    let arguments = format!("({:?},)", Vec::from_iter(0..1000));
    assert_eq!(variable(&whole_frames(&mut world, Some(0)), "arguments"), arguments);
}

#[test]
fn keeping_the_states_of_failed_children_uses_no_budget_of_the_program() {
    let source = "
def child(cargo):
    raise ValueError
def main(order):
    cargo = 'x' * 900_000
    for _ in range(100):
        agent(child, cargo)
    return 'done'
";
    let mut world = launched(Limits { memory_bytes: 2 << 20, ..Limits::default() }, source);
    let outcome = world.finish();
    assert_eq!((result(&outcome), outcome.failures.len()), ("done".into(), 100));
    assert_eq!(variable(&whole_frames(&mut world, Some(0)), "cargo").len(), 900_002);
    assert_eq!(saved_state(&mut world, Some(99)), None, "one step saves only so much");
}

const LOST_CHILD: &str = "
def child(parent):
    travel('b')
    sleep(1e6)
    send(parent, 'done')
def late(parent):
    sleep(30)
    send(parent, 'late')
";

#[test]
fn agents_that_can_only_wait_for_a_lost_child_end_as_place_lost() {
    for waiting in ["receive()", "agent(receive)", "spawn(receive).join()", "sleep(30); receive()"]
    {
        let source = format!(
            "{LOST_CHILD}\ndef main(order):\n    spawn(child, me())\n    found = 29\n    {waiting}\n"
        );
        let mut world = launched(Limits::default(), &source);
        lose_b(&mut world);
        let outcome = outcome(&mut world).expect(waiting);
        assert!(failures(&outcome).iter().all(|kind| *kind == "PlaceLost"), "{outcome:?}");
        assert_eq!(variable(&main_report(&outcome).failure.frames, "found"), "29");
        assert_eq!(outcome.failures[0].place, B);
    }
}

#[test]
fn a_launch_that_can_go_on_without_its_lost_child_does() {
    for waiting in [
        "spawn(late, me())\n    return receive()",
        "try: receive(30)\n    except TimeoutError: return 'late'",
    ] {
        let source =
            format!("{LOST_CHILD}\ndef main(order):\n    spawn(child, me())\n    {waiting}\n");
        let mut world = launched(Limits::default(), &source);
        lose_b(&mut world);
        let outcome = outcome(&mut world).expect(waiting);
        assert_eq!((result(&outcome), failures(&outcome)), ("late".into(), vec!["PlaceLost"]));
    }
}

#[test]
fn a_lost_agent_that_left_no_copy_is_reported_with_the_arguments_of_its_launch() {
    let source =
        format!("{LOST_CHILD}\ndef main(order):\n    spawn(child, me())\n    child(me())\n");
    let mut world = launched(Limits::default(), &source);
    lose_b(&mut world);
    let outcome = outcome(&mut world).unwrap();
    assert_eq!(failures(&outcome), ["PlaceLost", "PlaceLost"]);
    for (report, child) in outcome.reports().zip([None, Some(0)]) {
        assert!(report.may_be_stale());
        assert_eq!(variable(&report.failure.frames, "arguments"), "[\"order 17\"]");
        assert_eq!(whole_frames(&mut world, child), report.failure.frames);
    }
}

#[test]
fn an_agent_in_doubt_towards_a_lost_place_keeps_its_whole_state() {
    let source = format!("def main(order):\n    {FINDINGS}\n    travel('b')\n");
    let mut world = World::new();
    world.unreachable = Some(B);
    world.launch_with(Limits::default(), &source, "[0]");
    lose_b(&mut world);
    assert_eq!(failures(&outcome(&mut world).unwrap()), ["PlaceLost"]);
    assert_has_all_findings(&whole_frames(&mut world, None));
}

#[test]
fn a_living_agent_that_is_stopped_for_a_lost_letter_keeps_its_whole_state() {
    for waiting in ["sleep(1e6)", "receive()"] {
        let source = format!(
            "
def main(order):
    travel('b')
    print('lost with b')
    travel('a')
    {FINDINGS}
    {waiting}
"
        );
        let mut world = launched(Limits::default(), &source);
        world.severed = Some((B, HOME));
        lose_b(&mut world);
        let outcome = outcome(&mut world).expect(waiting);
        assert!(main_report(&outcome).failure.message.contains("all of it was stopped"));
        assert_has_all_findings(&whole_frames(&mut world, None));
    }
}

#[test]
fn a_state_that_is_too_large_to_store_is_replaced_by_that_of_the_last_wait() {
    let source = format!(
        "def main(order):\n    {FINDINGS}\n    sleep(1)\n    hoard = bytes(257 << 20)\n    1 / 0\n"
    );
    let mut world = launched(Limits { memory_bytes: 1 << 30, ..Limits::default() }, &source);
    assert_eq!(failures(&world.finish()), ["ZeroDivisionError"]);
    assert!(world.state(HOME).encode().len() < 16 << 20);
    assert_has_all_findings(&whole_frames(&mut world, None));
}

/// Everything that the reports of a launch show in full, as one text.
fn whole_text(world: &mut World, outcome: &Outcome) -> String {
    let main = outcome.result.is_err().then_some(None);
    let agents = main.into_iter().chain((0..outcome.failures.len() as u64).map(Some));
    agents.map(|agent| format!("{:?}", whole_frames(world, agent))).collect()
}

const AUDITS: &str = "
import contextlib, functools
def audit(number):
    sleep(1)
    return f'{7 * 111} short' if number == 0 else {}['qty']
def collect():
    found = [audit(0)]
    audit(1)
def keeper():
    found = [audit(0)]
    return lambda: found
def walker():
    found = [audit(0)]
    yield
class Rows(list):
    pass
class Ledger:
    def keep(self, text):
        self.text = text
    def run_away(self):
        while True: pass
class Totals:
    pass
def local_class():
    class Local:
        found = audit(0)
    return Local()
def translate():
    try: collect()
    except KeyError: raise ValueError
def go_home():
    try: collect()
    finally: travel('b')
def guarded():
    try: yield
    finally: pass
@contextlib.contextmanager
def away():
    try: yield
    finally: travel('b')
def lend():
    ref(Ledger()).keep(audit(0))
    raise ValueError
def tidy():
    try: int('x')
    except ValueError: pass
    for _ in range(50): bytes(100_000)
";

#[test]
fn the_whole_state_has_what_no_variable_shows() {
    for body in [
        "[audit(n) for n in range(2)]",
        "{n: audit(n) for n in range(2)}",
        "audit(0) + audit(1)",
        "list(map(audit, range(2)))",
        "sorted(audit(n) for n in range(2))",
        "functools.reduce(lambda all, n: audit(n), range(2), None)",
        "for row in [audit(0), 1][::-1]: audit(1)",
        "[audit(n) if n == 0 else receive() for n in range(2)]",
        "with contextlib.nullcontext(): [audit(n) for n in range(2)]",
        "try: collect()\n    except KeyError: raise ValueError",
        "try: collect()\n    finally: tidy()",
        "try: collect()\n    finally: travel('b')",
        "try: collect()\n    finally: sleep(1); tidy(); travel('b'); sleep(1)",
        "try: collect()\n    except KeyError: travel('b'); raise",
        "try: collect()\n    except KeyError as error: travel('b'); raise ValueError from error",
        "try: translate()\n    finally: travel('b')",
        "with away(): collect()",
        "agent(go_home)",
        "for _ in guarded(): collect()",
        "ledger = spawn(lend); sleep(3)",
        "kept = keeper(); audit(1)",
        "kept = walker(); next(kept); audit(1)",
        "kept = [audit(0)].append; audit(1)",
        "kept = Rows(); kept.note = audit(0); audit(1)",
        "kept = local_class(); audit(1)",
        "Totals.found = audit(0); audit(1)",
        "raise ValueError('no', [audit(0)]) from None",
        "return [audit(0), set()]",
        "ledger = ref(Ledger()); ledger.keep(audit(0)); audit(1)",
        "ledger = ref(Ledger()); ledger.keep(audit(0)); receive()",
        "ledger = ref(Ledger()); ledger.keep(audit(0)); ledger.run_away()",
        "spawn(keeper, audit(0))",
    ] {
        let source = format!("{AUDITS}\ndef main(order):\n    {body}\n");
        let mut world = launched(Limits { fuel: 1_000_000, ..Limits::default() }, &source);
        world.pass(5.0);
        world.ask(HOME, Command::Cancel(the_launch()));
        let outcome = world.finish();
        let text = whole_text(&mut world, &outcome);
        assert!(text.contains("777 short"), "`{body}` left {text}");
    }
}

#[test]
fn a_short_report_shows_a_result_that_is_not_json_and_the_object_of_a_server() {
    let source = "def main(order):\n    ref(['kept'])\n    return {29}\n";
    let outcome = launched(Limits::default(), source).finish();
    assert_eq!(failures(&outcome), ["TypeError", "Cancelled"]);
    assert_eq!(variable(&main_report(&outcome).failure.frames, "result"), "{29}");
    assert_eq!(variable(&outcome.failures[0].failure.frames, "target"), "['kept']");
}

#[test]
fn a_view_of_a_dict_that_has_moved_spoils_no_other_variable() {
    let source = format!(
        "def main(order):\n    {FINDINGS}\n    counts = {{1: 2}}\n    names = counts.keys()\n    \
         spawn(len, move(counts))\n    raise ValueError\n"
    );
    let mut world = launched(Limits::default(), &source);
    world.finish();
    let frames = whole_frames(&mut world, None);
    assert_has_all_findings(&frames);
    assert_eq!(variable(&frames, "names"), "dict_keys([<moved>])");
}

#[test]
fn an_image_that_this_host_cannot_restore_is_kept() {
    for waiting in ["sleep(10)", "agent(sleep, 10)"] {
        let source = format!(
            "def main(order):\n    {FINDINGS}\n    cargo = bytes(9 << 20)\n    {waiting}\n"
        );
        let mut world = launched(Limits::default(), &source);
        world.pass(1.0);
        world.set_backstop(&crate::backstop::SmallHost);
        world.fail_over(A);
        let outcome = world.finish();
        assert!(main_report(&outcome).failure.message.contains("only 8 MiB"), "{outcome:?}");
        assert_has_all_findings(&whole_frames(&mut world, None));
    }
}

#[test]
fn an_agent_that_is_too_large_for_a_new_leader_waits_for_a_larger_one() {
    let source =
        "def main(order):\n    cargo = [0] * 600_000\n    sleep(5)\n    return len(cargo)\n";
    let mut world = launched(Limits::default(), source);
    world.pass(1.0);
    world.set_backstop(&crate::backstop::SmallHost);
    world.fail_over(A);
    world.pass(20.0);
    assert_eq!(world.place(A).host_need(Default::default()), waypoint_place::HostNeed::Larger);
    world.set_backstop(&());
    world.fail_over(A);
    assert_eq!(result(&world.finish()), 600_000);
}

/// Its agent wakes after `seconds`, on a host that has been too small for it since the first second.
fn failed_over_to_a_small_host(before: &str, seconds: u32, after: &str) -> World {
    let source = format!(
        "def main(order):\n    {before}\n    sleep({seconds})\n    {after}\n    return len(cargo)\n"
    );
    let mut world = launched(Limits::default(), &source);
    world.pass(1.0);
    world.set_backstop(&crate::backstop::SmallHost);
    world.fail_over(A);
    world
}

const CARGO: &str = "cargo = [0] * 2_000_000";

#[test]
fn an_agent_that_outgrows_a_new_leader_waits_for_a_larger_one() {
    let after_long_work = format!("for _ in range(200_000): pass\n    {CARGO}");
    let in_a_child = "cargo = range(agent(lambda: len([0] * 2_000_000)).join())";
    for growth in [CARGO, &after_long_work, in_a_child] {
        let mut world = failed_over_to_a_small_host("pass", 5, growth);
        world.pass(20.0);
        world.set_backstop(&());
        world.fail_over(A);
        assert_eq!(result(&world.finish()), 2_000_000);
    }
}

#[test]
fn the_wait_for_a_larger_host_begins_when_the_agent_wakes() {
    let mut world = failed_over_to_a_small_host("cargo = [0] * 600_000", 100, "pass");
    world.pass(120.0);
    world.set_backstop(&());
    world.fail_over(A);
    assert_eq!(result(&world.finish()), 600_000);
}

#[test]
fn the_wait_for_a_larger_host_begins_when_every_node_is_back() {
    let mut world = failed_over_to_a_small_host("pass", 5, CARGO);
    world.room = |_, _| waypoint_place::Room { has_absent_node: true, ..Default::default() };
    world.pass(300.0);
    world.room = |_, _| Default::default();
    world.pass(20.0);
    world.set_backstop(&());
    world.fail_over(A);
    assert_eq!(result(&world.finish()), 2_000_000);
}

#[test]
fn an_agent_that_outgrows_every_host_fails_and_keeps_its_state() {
    let mut world = failed_over_to_a_small_host(FINDINGS, 5, CARGO);
    let outcome = world.finish();
    let help = main_report(&outcome).failure.help.as_deref();
    assert!(help.is_some_and(|it| it.contains("only 8 MiB")), "{outcome:?}");
    assert_has_all_findings(&whole_frames(&mut world, None));
}

#[test]
fn a_kill_ends_the_wait_for_a_larger_host() {
    let mut world = failed_over_to_a_small_host("cargo = [0] * 600_000", 5, "pass");
    world.pass(6.0);
    world.ask(HOME, Command::Kill(Kill::Launch(the_launch())));
    world.pass(10.0);
    let view = inspect(&mut world, InspectQuery::Launch { launch: the_launch(), agents: vec![] });
    assert!(matches!(view, View::Ended(outcome) if failures(&outcome) == ["Cancelled"]));
}

#[test]
fn a_state_that_is_far_over_its_budget_is_not_written_out() {
    let source = format!(
        "
def main(order):
    {FINDINGS}
    sleep(1)
    text, versions = 'x' * 200_000, []
    for _ in range(1000):
        text += 'y'
        versions.append(text)
    1 / 0
"
    );
    let mut world = launched(Limits { memory_bytes: 32 << 20, ..Limits::default() }, &source);
    assert_eq!(failures(&world.finish()), ["ZeroDivisionError"]);
    assert!(world.state(HOME).encode().len() < 16 << 20);
    assert_has_all_findings(&whole_frames(&mut world, None));
}

#[test]
fn a_launch_whose_output_was_dropped_is_not_done_and_keeps_its_result() {
    let source = "
def main(order):
    for _ in range(3):
        print('x' * (33 << 20))
        here()
    return 'finished'
";
    let mut world = launched(Limits::default(), source);
    assert_eq!(failures(&world.finish()), ["BudgetExceeded"]);
    assert_eq!(variable(&whole_frames(&mut world, None), "result"), "\"finished\"");
}

#[test]
fn an_error_on_the_last_of_the_fuel_is_no_fault_of_the_machine() {
    let mut world = World::new();
    let launch = world.new_launch(Limits::default(), "def main(): raise ValueError", "[]");
    let program = world.program(launch.terms.program);
    for fuel in 0..100 {
        let mut machine = Machine::launch(program.clone(), "[]", &[], Budget::default()).unwrap();
        machine.refuel(fuel);
        let Stop::Failed(failure) = machine.run() else { panic!() };
        assert_ne!(failure.kind, "MachineFault", "with {fuel} units");
    }
}

#[test]
fn raising_while_handling_an_exception_that_has_moved_is_an_ordinary_error() {
    for (raising, kind) in [
        ("raise KeyError", "KeyError"),
        ("raise", "Moved"),
        ("raise KeyError from kept", "KeyError"),
    ] {
        let source = format!(
            "
def main(order):
    try:
        raise ValueError
    except ValueError as error:
        kept = OSError()
        kept.__cause__ = error
        send(me(), move(error))
        {raising}
"
        );
        let mut world = launched(Limits { memory_bytes: 1 << 20, ..Limits::default() }, &source);
        assert_eq!(failures(&world.finish()), [kind], "{raising}");
    }
}

#[test]
fn a_caller_pays_for_the_reports_on_its_inner_agents() {
    for setup in [
        "value = type('N' * 1_000_000, (), {})()",
        "for _ in range(50_000):\n        try: fail(error, 0)\n        except ValueError: pass",
    ] {
        let source = format!(
            "
def fail(error, value):
    raise error
def main(order):
    error, value = ValueError(), 0
    {setup}
    for _ in range(500):
        agent(fail, error, value)
"
        );
        let mut world = launched(Limits { fuel: 3_000_000, ..Limits::default() }, &source);
        assert_eq!(failures(&world.finish())[0], "BudgetExceeded", "{setup}");
    }
}

#[test]
fn very_many_closures_keep_their_values_but_not_all_their_names() {
    let source = "
def keeper(count):
    return lambda: count
def main(order):
    same = 0
    kept = [keeper(n) for n in range(50_000)]
    raise ValueError
";
    let mut world = launched(Limits::default(), source);
    world.finish();
    let frames = whole_frames(&mut world, None);
    let held = frames[0].variables.iter().filter(|(name, _)| name.starts_with("(count in"));
    let others = variable(&frames, "(other values)").split(", ").count();
    assert_eq!((held.count(), others), (20_000, 30_000));
}

#[test]
fn a_server_is_reported_if_its_maker_or_a_caller_has_failed() {
    for (in_child, in_main, expected) in [
        ("ref(['kept']); 1 / 0", "pass", &["ZeroDivisionError", "Cancelled"][..]),
        ("1 / 0", "ref([])", &["ZeroDivisionError"]),
        ("order.append('kept'); 1 / 0", "order = ref([])", &["ZeroDivisionError", "Cancelled"]),
        ("order.append('kept')", "order = ref([])", &[]),
        ("ref([])", "pass", &[]),
    ] {
        let source = format!(
            "def child(order):\n    {in_child}\ndef main(order):\n    {in_main}\n    spawn(child, order)\n"
        );
        let outcome = launched(Limits::default(), &source).finish();
        assert!(outcome.result.is_ok());
        assert_eq!(failures(&outcome), expected);
        for report in outcome.failures.iter().skip(1) {
            assert_eq!(variable(&report.failure.frames, "target"), "['kept']");
        }
    }
}

#[test]
fn unwound_frames_that_do_not_fit_refuse_no_hop_and_are_known_to_be_missing() {
    for (bytes, expected) in [(1 << 20, Encoding::Frames), (20 << 20, Encoding::SomeFrames)] {
        for (call, agent) in [("errand()", None), ("agent(errand)", Some(0))] {
            let source = format!(
                "
def load():
    cargo = bytes({bytes})
    1 / 0
def errand():
    try: load()
    finally: travel('b')
def main(order):
    {call}
"
            );
            let mut world = launched(Limits::default(), &source);
            assert_eq!(failures(&world.finish()), ["ZeroDivisionError"]);
            assert_eq!(saved_state(&mut world, agent).unwrap().encoding, expected);
        }
    }
}
