//! Mutated bytecode. Whatever the verifier lets through is linked and run.

use fastrand::Rng;
use waypoint_machine::Machine;
use waypoint_machine::bytecode::{Code, Constant, Handler, Handling, Op, Unit, verify};

use crate::guard::{Guard, pick, seeded_cases};
use crate::programs::{SAMPLES, SMALL_BUDGET, SMALL_LIBRARY, exercise};

const CASES: u64 = 6_000;

#[test]
fn mutated_bytecode_is_refused_or_runs() {
    let mut guard = Guard::new(SMALL_BUDGET);
    let mut verified = 0;
    for (case, mut rng) in seeded_cases(CASES) {
        let sample = pick(&mut rng, &SAMPLES);
        let mut unit = sample.unit.clone();
        for _ in 0..rng.usize(1..4) {
            mutate(&mut rng, &mut unit);
        }
        guard.case(&format!("bytecode {case} of {}", sample.name), || {
            if verify(&unit).is_ok() {
                verified += 1;
                Machine::top_level(&SMALL_LIBRARY, unit, SMALL_BUDGET)
                    .into_iter()
                    .for_each(exercise);
            }
            Ok(())
        });
    }
    guard.finish();
    assert!(verified > CASES / 10, "only {verified} cases reached the interpreter");
}

fn mutate(rng: &mut Rng, unit: &mut Unit) {
    let which = rng.usize(..unit.codes.len());
    let code = &mut unit.codes[which];
    let at = rng.usize(..code.ops.len());
    match rng.u8(..16) {
        0 => code.ops[at] = random_op(rng),
        1 => code.ops.swap(at, at.saturating_sub(1)),
        2 => mutate_signature(rng, code),
        3 => mutate_handlers(rng, code),
        4..7 => mutate_constant(rng, code),
        // An op with the same effect keeps the depths right, and gets operands of the wrong type.
        _ => {
            let old = code.ops[at];
            let mut candidates = (0..200).map(|_| random_op(rng));
            code.ops[at] = candidates.find(|op| growth(*op) == growth(old)).unwrap_or(old);
        }
    }
}

fn growth(op: Op) -> i64 {
    op.effect().pushes as i64 - op.effect().pops as i64
}

fn number(rng: &mut Rng) -> u32 {
    match rng.u8(..16) {
        0 => u32::MAX >> rng.u32(..32),
        1..4 => rng.u32(..64),
        _ => rng.u32(..4),
    }
}

/// Decodes random bytes, so that an op that is added later is fuzzed too.
fn random_op(rng: &mut Rng) -> Op {
    loop {
        let fields = (rng.u32(..128), number(rng), number(rng));
        if let Ok(op) = postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()) {
            return op;
        }
    }
}

fn mutate_signature(rng: &mut Rng, code: &mut Code) {
    let parameters = &mut code.parameters;
    match rng.u8(..8) {
        0 => parameters.positional = number(rng),
        1 => parameters.positional_only = number(rng),
        2 => parameters.keyword_only = number(rng),
        3 => parameters.has_star_args ^= true,
        4 => parameters.has_star_keywords ^= true,
        5 => code.captures.push(number(rng)),
        6 => _ = code.captures.pop(),
        _ => code.lines.fill(number(rng)),
    }
}

fn mutate_handlers(rng: &mut Rng, code: &mut Code) {
    let length = code.ops.len() as u32;
    let (start, end) = (rng.u32(..length), rng.u32(..=length));
    match rng.u8(..4) {
        0 => code.handlers.push(Handler {
            start,
            end,
            target: rng.u32(..length),
            depth: number(rng),
        }),
        1 => code.handling.push(Handling { start, end, operand: number(rng) }),
        2 => code.handlers.reverse(),
        _ => code.handling.clear(),
    }
}

fn mutate_constant(rng: &mut Rng, code: &mut Code) {
    if code.constants.is_empty() {
        return;
    }
    let at = rng.usize(..code.constants.len());
    code.constants[at] = match rng.u8(..6) {
        0 => Constant::Int((rng.i128(..) >> rng.u32(..128)).into()),
        1 => Constant::Float(rng.u64(..) | 0x7ff0 << 48),
        2 => Constant::Tuple((0..rng.u8(..4)).map(|_| number(rng)).collect()),
        3 => Constant::Builtin("_EXHAUSTED".to_owned()),
        4 => Constant::Builtin(pick(rng, &crate::natives::BUILTINS).clone()),
        _ => pick(rng, &code.constants).clone(),
    };
}
