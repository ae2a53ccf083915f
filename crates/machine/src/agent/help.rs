//! What to do next, for the mistakes that newcomers make.
//!
//! A program can read an exception's message, so that stays short, and close to CPython's. Advice is
//! added only to the report of a failure, and goes by what the report says.

use super::Failure;
use crate::library::{is_builtin, native_names};
use crate::machine::Machine;
use crate::program::ModuleId;

/// A longer name is not compared with any other.
const NAME_BYTES_MAX: usize = 40;
/// Nor is any with those of a module that has more.
const GLOBALS_MAX: usize = 1000;
/// A name may be off by one edit in so many bytes.
const BYTES_PER_EDIT: usize = 3;

/// The functions of the module `waypoint`, which a program that forgot its import has not linked.
const WAYPOINT_FUNCTIONS: &str = "agent copy go here me move now places randbytes random rebind \
                                  receive ref resource send sleep sleep_until spawn travel";

/// A kind of failure, a part of its message, and what to do.
const ADVICE: &[(&str, &str, &str)] = &[
    ("Refused", "hop: unknown", "no place has that name: `places()` lists those that there are"),
    ("Refused", "hop: retired", "that place takes no more agents: `places()` lists those that do"),
    ("Refused", "hop: full", "it was still full at the timeout: wait longer, or catch `Refused`"),
    (
        "Refused",
        "hop: too_large",
        "a hop carries all that the agent's variables reach: `del` what it no longer needs, \
         or leave it behind with `ref` or in a table",
    ),
    (
        "Moved",
        "has moved away",
        "what is marked with `move`, and a generator under way, leaves with the first `spawn`, `send` or \
         hop of a child that reaches it; after `r = ref(v)`, use `r` in place of `v`",
    ),
    (
        "NoSuchResource",
        "has no resource named",
        "check its spelling, or make it with `waypoint table create NAME`; \
         a new cluster has only `inventory` and `manifests`",
    ),
    (
        "Unsupported",
        "a class or function of the library",
        "define a subclass, or a function of your own that calls it, and change that",
    ),
    (
        "Unsupported",
        "did not ship with the program",
        "a module ships if an `import` statement names it: add one at the top of your file",
    ),
    (
        "Unsupported",
        "compiling code in an agent",
        "only a top level can use `eval`, `exec` or `get_type_hints` on new text: do it there, or write a function",
    ),
    (
        "Unsupported",
        "which needs the host",
        "an agent cannot reach its host: pass data as arguments, or keep it in a table",
    ),
    (
        "Unsupported",
        "`random` before joining",
        "join each inner agent before anybody else draws, or give each a `random.Random` of its own",
    ),
    (
        "Unsupported",
        "before joining",
        "join the inner agent first, set one of your own, or make the change in its caller",
    ),
    (
        "TypeError",
        "Decimal is not JSON serializable",
        "a table stores a `Decimal` exactly if it is bound by `rebind(name, decimals=True)`; `json.dumps` needs `default=str`",
    ),
    (
        "Unsupported",
        "dropping an open stream",
        "call its `close()` when you are done with it, or use it in a `with` statement",
    ),
    (
        "Unsupported",
        "dropping the generator",
        "call its `close()` when you are done with it, or use `with contextlib.closing(...)`",
    ),
    (
        "Unsupported",
        "the clock or chance",
        "a top level runs when the program is built, once for all launches: do this in `main`, \
         which Waypoint calls itself, or in a function that it calls",
    ),
    (
        "RuntimeError",
        "top level runs when",
        "Waypoint calls `main` itself, so the file need not: remove the call, \
         or put it under `if __name__ == \"__main__\":`",
    ),
];

/// The same for a failure in none of the program's frames: on the way into an agent, or out of it.
const ADVICE_AT_BOUNDARY: &[(&str, &str, &str)] = &[
    (
        "TypeError",
        "main()",
        "`main` is called with the launch's arguments: the JSON values after the file in `waypoint run`, \
         or `args` in a line for `waypoint launch`",
    ),
    ("TypeError", "JSON", RESULT_IS_JSON),
    ("ValueError", "JSON", RESULT_IS_JSON),
    (
        "TypeError",
        "is not callable",
        "an agent is made from a function and its arguments: write `spawn(f, x)`, not `spawn(f(x))`",
    ),
];

const RESULT_IS_JSON: &str = "what `main` returns leaves as JSON: return only dicts, lists, strings, \
                              finite numbers, booleans, None, dates, dataclasses and members of enums";

impl Machine {
    pub(super) fn help_with(&self, failure: &Failure) -> Option<String> {
        let Failure { kind, message, frames, .. } = failure;
        // The prelude's frame is shown if it holds a result that could not leave.
        let prelude = &self.heap.program().module(ModuleId::PRELUDE).file;
        let is_outside = frames.iter().all(|frame| frame.file == *prelude);
        let at_boundary = if is_outside { ADVICE_AT_BOUNDARY } else { &[] };
        let mut advice = ADVICE.iter().chain(at_boundary);
        if let Some((_, _, help)) =
            advice.find(|(of, part, _)| of == kind && message.contains(part))
        {
            return Some((*help).to_owned());
        }
        let quoted: Vec<&str> = message.split(['\'', '`']).collect();
        match (kind.as_str(), &quoted[..]) {
            ("NameError", ["name ", name, _]) => self.help_with_name(name, failure),
            ("AttributeError", ["", class, _, name, ""]) => {
                let methods =
                    native_names().filter_map(|it| it.strip_prefix(class)?.strip_prefix('.'));
                suggest(name, methods)
            }
            ("Unsupported", ["", path, ..]) => {
                suggest(path.strip_prefix("waypoint.")?, WAYPOINT_FUNCTIONS.split(' '))
            }
            _ => None,
        }
    }

    fn help_with_name(&self, name: &str, failure: &Failure) -> Option<String> {
        if WAYPOINT_FUNCTIONS.split(' ').any(|function| function == name) {
            return Some(format!("add `from waypoint import {name}`"));
        }
        let (frame, program) = (failure.frames.last()?, self.heap.program());
        let module = program.modules.iter().rfind(|module| module.file == frame.file)?;
        if module.globals.len() > GLOBALS_MAX {
            return None;
        }
        let globals =
            module.globals.iter().filter(|(_, slot)| !self.heap.global(**slot).is_unbound());
        let locals = frame.variables.iter().map(|(name, _)| name.as_str());
        let builtins = native_names().filter(|name| is_builtin(name, false));
        let known = locals.chain(globals.map(|(name, _)| name.as_str()));
        suggest(name, known).or_else(|| suggest(name, builtins))
    }
}

/// Ties go by the names, so the order of the candidates does not matter.
fn suggest<'a>(wrong: &str, candidates: impl Iterator<Item = &'a str>) -> Option<String> {
    let is_short = |name: &&str| name.len() <= NAME_BYTES_MAX;
    let wrong = Some(wrong).filter(is_short)?;
    let ranked = candidates.filter(is_short).map(|name| (strsim::osa_distance(wrong, name), name));
    let (edits, nearest) = ranked.filter(|(edits, _)| *edits > 0).min()?;
    (edits <= wrong.len() / BYTES_PER_EDIT).then(|| format!("did you mean `{nearest}`?"))
}
