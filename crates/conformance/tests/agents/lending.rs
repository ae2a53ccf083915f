//! What an inner agent has changed before its hop is lent to it, until its caller joins it or sets its own.

use waypoint_compiler::Sources;
use waypoint_conformance::Mode;

const TOP_LEVEL: &str = "import contextvars, io, random, sys, threading
from decimal import Context, Decimal, Inexact, getcontext, localcontext, setcontext
from waypoint import AgentFailed, agent, me, receive, send, spawn, travel
RATE, LOCK, AGAIN = contextvars.ContextVar('rate', default=19), threading.Lock(), threading.RLock()
FIRST = random.Random(1).random()
def away(before=int, after=int):
    return agent(lambda: (before(), travel('depot-1'), after())[2])
def narrow(): getcontext().prec = 3
def redirect(): sys.stdout = io.StringIO()
def seed(): random.seed(1)
def for_a_while(rate):
    token = RATE.set(rate)
    travel('depot-1')
    RATE.reset(token)
def main():
    ";

#[test]
fn using_what_is_lent_stops_the_agent() {
    for (body, what) in [
        ("agent(for_a_while, 7); RATE.get()", "`rate`"),
        ("agent(for_a_while, 7); RATE.set(1).old_value", "`rate`"),
        ("agent(for_a_while, 7); RATE.reset(RATE.set(1)); RATE.get()", "`rate`"),
        ("agent(for_a_while, 7); RATE in contextvars.copy_context()", "`rate`"),
        ("agent(for_a_while, 7); spawn(RATE.get)", "`rate`"),
        ("agent(for_a_while, 7); agent(for_a_while, 8).join(); RATE.get()", "`rate`"),
        ("away(lambda: agent(for_a_while, 7)).join(); RATE.get()", "`rate`"),
        ("away(narrow); Decimal(2) / 3", "decimal context"),
        ("held = getcontext(); away(narrow); held.prec", "decimal context"),
        ("held = getcontext(); away(narrow); held.divide(Decimal(2), 3)", "decimal context"),
        ("held = getcontext(); away(narrow); setcontext(held); Decimal(2) / 3", "decimal context"),
        ("traps = getcontext().traps; away(narrow); traps[Inexact]", "decimal context"),
        ("away(redirect); print()", "`sys.stdout`"),
        ("away(redirect); sys.stdout is None", "`sys.stdout`"),
        ("away(LOCK.acquire); LOCK.locked()", "a lock"),
        ("away(LOCK.acquire); LOCK.acquire(False)", "a lock"),
        ("LOCK.acquire(); away(LOCK.release); LOCK.locked()", "a lock"),
        ("away(AGAIN.acquire); AGAIN.release()", "a lock"),
        ("seed(); away(); random.random()", "`random`"),
        ("seed(); random.gauss(); away(); random.gauss()", "`random`"),
        ("away(seed); random.getstate()", "`random`"),
        ("seed(); away(); away(int, random.random)", "`random`"),
        ("seed(); first = away(); away(); first.join(); random.random()", "`random`"),
    ] {
        let failures = crate::run_text(&format!("{TOP_LEVEL}{body}")).failures;
        let is_refusal = |message: &str| message.contains(&format!("{what} before joining"));
        assert!(matches!(&failures[..], [it] if is_refusal(&it.message)), "{body}: {failures:?}");
    }
}

#[test]
fn joining_brings_back_what_a_plain_call_would_have_left() {
    for body in [
        "first, second = agent(for_a_while, 7), agent(for_a_while, 8); second.join(); first.join(); assert RATE.get() == 19",
        "first, second = away(lambda: RATE.set(7)), agent(for_a_while, 8); first.join(); second.join(); assert RATE.get() == 7",
        "away(lambda: RATE.set(7), lambda: RATE.set([8])).join(); assert RATE.get() == [8]",
        "away(lambda: RATE.set([]), lambda: RATE.get().append(1)).join(); assert RATE.get() == [1]",
        "own = []; away(lambda: RATE.set(own)).join(); assert RATE.get() is own",
        "RATE.set(own := []); agent(for_a_while, 7).join(); assert RATE.get() is own",
        "child = away(lambda: RATE.set(7)); RATE.set(1); assert RATE.get() == 1; child.join(); assert RATE.get() == 1",
        "child = away(lambda: RATE.set(7)); token = RATE.set(1); child.join(); RATE.reset(token); assert RATE.get() == 7",
        "home = me(); away(lambda: RATE.set(7), lambda: send(home, me())); receive().join(); assert RATE.get() == 7",
        "agent(agent, for_a_while, 7).join().join(); assert RATE.get() == 19",
        "held = []; away(lambda: held.append(agent(for_a_while, 7)), lambda: held[0].join()).join(); assert RATE.get() == 19",
        "child = away(narrow); setcontext(Context(prec=2)); assert str(Decimal(2) / 3) == '0.67'; child.join(); assert getcontext().prec == 2",
        "held = getcontext(); away(narrow, lambda: Decimal(2) / 3).join(); assert getcontext() is held and held.prec == 3 and held.flags[Inexact]",
        "away(lambda: Decimal(2) / 3); assert getcontext().prec == 28",
        "away(redirect, lambda: print('far')).join(); assert sys.stdout.getvalue() == 'far\\n'",
        "away(redirect); print(file=sys.stderr); sys.stdout = sys.__stdout__; print()",
        "away(LOCK.acquire).join(); assert LOCK.locked()",
        "child = away(AGAIN.acquire, AGAIN.release); AGAIN.acquire(); child.join(); AGAIN.release(); assert not AGAIN._is_owned()",
        "seed(); [it.join() for it in [away(), away(), away()][::-1] * 2]; assert random.random() == FIRST",
        "random.seed(2); [it.join() for it in [away(int, random.random), away(int, seed)]]; assert random.random() == FIRST",
        "seed(); child = away(int, random.random); seed(); child.join(); assert random.random() == FIRST",
        "away(int, lambda: RATE.set(8)).join(); assert RATE.get() == 8",
        "RATE.set(1); away(int, lambda: RATE.set(8)).join(); assert RATE.get() == 8",
        "token = RATE.set(1); away(int, lambda: RATE.reset(token)).join(); assert RATE.get() == 19",
        "own = contextvars.ContextVar('own'); away(int, lambda: own.set(8)).join(); assert own.get() == 8",
        "child = away(int, lambda: RATE.set(8)); RATE.set(1); child.join(); assert RATE.get() == 1",
        "RATE.set(1); child = away(int, lambda: RATE.set(8)); child.join(); RATE.set(1); child.join(); assert RATE.get() == 1",
        "[it.join() for it in [away(int, lambda: RATE.set(7)), away(int, lambda: RATE.set(8))]]; assert RATE.get() == 8",
        "[it.join() for it in [away(int, lambda: RATE.set(7)), away(int, lambda: RATE.set(8))][::-1]]; assert RATE.get() == 8",
        "[it.join() for it in [agent(for_a_while, 7), away(int, lambda: RATE.set(8))]]; assert RATE.get() == 8",
        "child = away(int, lambda: RATE.set(8)); assert spawn(lambda: child.join() and RATE.get()).join() == 19",
        "away(int, lambda: away(int, lambda: RATE.set(8)).join()).join(); assert RATE.get() == 8",
        "away(int, narrow).join(); assert str(Decimal(2) / 3) == '0.667'",
        "held = getcontext(); away(int, narrow).join(); assert getcontext() is held and held.prec == 3",
        "getcontext(); away(int, lambda: Decimal(2) / 3).join(); assert getcontext().flags[Inexact]",
        "child = away(int, lambda: Decimal(2) / 3); child.join(); getcontext().clear_flags(); child.join(); assert not getcontext().flags[Inexact]",
        "held = getcontext(); away(int, lambda: setcontext(Context(prec=2))).join(); assert (held.prec, getcontext().prec) == (28, 2)",
        "child = away(int, narrow); getcontext().prec = 5; child.join(); assert getcontext().prec == 5",
        "child = away(int, narrow); setcontext(Context(prec=28)); child.join(); assert getcontext().prec == 28",
        "child = away(int, narrow)\n    with localcontext(): child.join(); assert getcontext().prec == 28",
        "child = away(int, narrow)\n    with localcontext() as it: it.prec = 9\n    child.join(); assert getcontext().prec == 3",
        "child = away(int, narrow); Decimal(2) / 3; child.join(); assert getcontext().prec == 3",
        "getcontext(); child = away(int, narrow); getcontext().prec = 28; child.join(); assert getcontext().prec == 28",
        "child = away(int, lambda: Decimal(2) / 3); getcontext().clear_flags(); child.join(); assert not getcontext().flags[Inexact]",
        "[it.join() for it in [away(int, narrow), away(int, lambda: setattr(getcontext(), 'prec', 28))]]; assert getcontext().prec == 28",
        "RATE.set(1); [it.join() for it in [away(int, lambda: RATE.set(7)), away(int, lambda: RATE.set(1))]]; assert RATE.get() == 1",
        "RATE.set(1); child = away(int, lambda: RATE.set(8)); RATE.set(1); child.join(); assert RATE.get() == 1",
        "child = away(int, lambda: RATE.set(8)); RATE.reset(RATE.set(1)); child.join(); assert RATE.get() == 8",
        "contextvars.copy_context().run(away, int, lambda: RATE.set(8)).join(); assert RATE.get() == 19",
        "child = away(int, redirect); sys.stdout = sys.__stdout__; child.join(); assert sys.stdout is sys.__stdout__",
        "child = away(int, seed); random.seed(); child.join(); assert random.random() != FIRST",
        "child = away(int, lambda: setcontext(Context(prec=2))); getcontext().prec = 5; child.join(); assert getcontext().prec == 5",
        "with localcontext(): child = away(int, lambda: setcontext(Context(prec=2)))\n    child.join(); assert getcontext().prec == 28",
        "token = RATE.set(1); child = away(int, lambda: RATE.set(8)); RATE.reset(token); child.join(); assert RATE.get() == 19",
        "away(int, seed).join(); assert random.random() == FIRST",
        "away(int, lambda: redirect() or print('far')).join(); assert sys.stdout.getvalue() == 'far\\n'",
        "redirect(); away(lambda: print('near'), lambda: print('far')).join(); assert sys.stdout.getvalue() == 'near\\nfar\\n'",
        "LOCK.acquire(); away(int, LOCK.release).join(); assert not LOCK.locked()",
        "away(int, lambda: threading.Lock().acquire()).join()",
        "random.getstate(); assert away(int, random.random).join() != random.random()",
    ] {
        for mode in Mode::ALL {
            let world =
                crate::run(&Sources::single("test.py", &format!("{TOP_LEVEL}{body}")), mode);
            assert!(world.failures.is_empty(), "{body}: {}", world.failures[0].traceback);
        }
    }
}

#[test]
fn a_traveller_does_not_carry_the_loans_of_those_before_it() {
    let body = "seed(); [agent(for_a_while, 7) and 0 for _ in range(200)]";
    let sizes = crate::run_text(&format!("{TOP_LEVEL}{body}")).hop_bytes;
    assert!(sizes[199] <= sizes[2] + 16, "{sizes:?}");
}

#[test]
fn an_agent_that_fails_brings_back_what_it_set_after_its_hop() {
    let body = "own = contextvars.ContextVar('own')
    try: away(int, lambda: (own.set(8), RATE.set(9), 1 / 0)).join()
    except AgentFailed: print(own.get(0), RATE.get())";
    assert_eq!(crate::run_text(&format!("{TOP_LEVEL}{body}")).output, "8 9\n");
}

#[test]
fn a_join_that_cannot_bring_a_change_back_stops_the_agent() {
    for body in [
        "away(int, LOCK.acquire).join()",
        "sys.stdout = type('Lines', (list,), {'write': list.append})(); away(int, print).join()",
        "first = away(int, lambda: RATE.set(8)); agent(for_a_while, 7); first.join()",
    ] {
        let failures = crate::run_text(&format!("{TOP_LEVEL}{body}")).failures;
        assert!(matches!(&failures[..], [it] if it.kind == "Unsupported"), "{body}: {failures:?}");
    }
}
