//! Tests of images, on heaps that are made by hand. An exact save is canonical, so two machines hold
//! the same graph of objects exactly when their exact saves are equal.

mod capture;
mod hostile;
mod memory;
mod model;
mod modules;
mod parts;

use std::sync::Arc;

use bytes::Bytes;
use num_bigint::BigInt;

use super::ImageError;
use crate::bytecode::{Code, Constant, Op, Unit};
use crate::heap::*;
use crate::library::NativeId;
use crate::machine::{Budget, Machine};
use crate::program::{ModuleId, RoutineId};
use crate::stack::{Frame, Role};
use crate::types::Type;
use crate::value::Value;

const CALLER: RoutineId = RoutineId(0);
const GENERATOR: RoutineId = RoutineId(1);
const CALL_PC: u32 = 1;
const YIELD_PC: u32 = 3;
const CONSTANT: &str = "a constant that is too long to be short";

/// One global, a routine that calls, and a generator. Each routine has one local.
fn unit(name: &str) -> Unit {
    let code = |ops: Vec<Op>| Code {
        locals: vec!["x".into()],
        constants: vec![Constant::Str(CONSTANT.into()), Constant::Bytes(name.into())],
        lines: vec![1; ops.len()],
        ops,
        ..Code::default()
    };
    Unit {
        name: name.into(),
        globals: vec!["state".into()],
        codes: vec![
            code(vec![Op::Const(0), Op::Call(0), Op::Return]),
            code(vec![Op::MakeGenerator, Op::Pop, Op::Const(0), Op::Yield, Op::Return]),
        ],
        ..Unit::default()
    }
}

fn budget(memory_bytes: u64) -> Budget {
    Budget { fuel: u64::MAX, memory_bytes }
}

fn machine_with(memory_bytes: u64) -> Machine {
    Machine::top_level(&[], unit("main"), budget(memory_bytes)).unwrap()
}

fn machine() -> Machine {
    machine_with(1 << 30)
}

fn restore(like: &Machine, image: Bytes) -> Result<Machine, ImageError> {
    Machine::restore(Arc::clone(like.program()), image, budget(1 << 30))
}

fn hop_with(machine: &Machine, memory_bytes: u64) -> Machine {
    let (program, image) = (machine.program(), machine.save().unwrap());
    Machine::verify_image(Arc::clone(program), image.clone(), budget(memory_bytes)).unwrap();
    Machine::restore(Arc::clone(program), image, budget(memory_bytes)).unwrap()
}

fn hop(machine: &Machine) -> Machine {
    hop_with(machine, 1 << 30)
}

fn collect(machine: &mut Machine) -> crate::error::Result<()> {
    machine.heap.collect(&[&machine.stack])
}

fn state(machine: &Machine) -> Value {
    machine.heap.global(machine.program().globals.len() as u32)
}

fn state_mut(machine: &mut Machine) -> &mut Value {
    machine.heap.global_mut(machine.program().globals.len() as u32).unwrap()
}

fn set_state(machine: &mut Machine, items: Vec<Value>) {
    *state_mut(machine) = machine.heap.new_list(items).unwrap();
}

fn item(machine: &Machine, index: usize) -> Value {
    machine.heap.items(state(machine)).unwrap()[index]
}

fn short(text: &str) -> Value {
    Value::short_str(text).unwrap()
}

fn record(heap: &mut Heap, number: i64) -> Value {
    let note = heap.new_str(format!("the note on record number {number}")).unwrap();
    let entries = vec![(short("id"), Value::int(number)), (short("note"), note)];
    heap.allocate(Object::Dict(Dict::from_entries(entries))).unwrap()
}

fn with_records(mut machine: Machine, count: i64) -> Machine {
    let records = (0..count).map(|number| record(&mut machine.heap, number)).collect();
    set_state(&mut machine, records);
    machine
}

fn generator(state: GeneratorState) -> Object {
    let slots = if state == GeneratorState::Suspended { vec![Value::UNBOUND] } else { vec![] };
    Object::Generator(Box::new(Generator { routine: GENERATOR, state, pc: YIELD_PC, slots }))
}

/// Makes the top frame wait for a new one.
fn call(machine: &mut Machine, role: Role, anchor: Value) {
    machine.frames.last_mut().unwrap().pc = CALL_PC;
    machine.stack.extend([anchor, Value::UNBOUND]);
    let routine = if role == Role::Generator { GENERATOR } else { CALLER };
    let base = machine.stack.len() as u32 - 1;
    machine.frames.push(Frame { routine, pc: 0, base, answers: 0, role });
}

fn scalars() -> Vec<Value> {
    let ints = [0, 223, 224, -1, i64::MIN, i64::MAX].map(Value::int);
    let floats = [0.0, -0.0, f64::NAN, 1e300].map(Value::float);
    let strings = ["", "é", "fifteen bytes.."].map(short);
    let others = [
        Value::NONE,
        Value::TRUE,
        Value::FALSE,
        Value::ELLIPSIS,
        Value::NOT_IMPLEMENTED,
        Value::EXHAUSTED,
        Value::builtin_type(Type::Dict),
        Value::module(ModuleId(0)),
        Value::object(Id::frozen(0)),
    ];
    let natives = NativeId::all().take(2).map(Value::native);
    [&ints[..], &floats, &strings, &others].concat().into_iter().chain(natives).collect()
}

/// One of each kind. Every field has a value of its own, so that swapping two would show.
fn objects() -> Vec<Object> {
    let [a, b, c] = [1, 2, 3].map(Value::int);
    let shaped = || Dict::from_entries(vec![(short("a"), a), (Value::object(Id::frozen(0)), b)]);
    let holed = || {
        let mut table = Dict::from_entries(vec![(Value::UNBOUND, Value::NONE), (a, Value::NONE)]);
        table.find_start(0);
        table
    };
    let (routine, attributes) = (CALLER, c);
    let function =
        Function { routine, defaults: a, keyword_defaults: b, cells: [].into(), attributes };
    let class = Class {
        name: a,
        qualified_name: b,
        base: c,
        builtin: Type::Int,
        lineage: None,
        attributes: shaped(),
    };
    let lineage =
        crate::heap::Lineage { metaclass: a, bases: [b, c].into(), order: [b, c, a].into() };
    let with_lineage = Class { lineage: Some(Box::new(lineage)), ..class.clone() };
    let traceback = vec![Position { routine, pc: 2 }];
    let exception = Exception {
        arguments: a,
        cause: b,
        context: c,
        suppress_context: true,
        traceback,
        generators: Value::NONE,
    };
    vec![
        Object::Moved,
        Object::BigInt(BigInt::from(i64::MAX) + 1),
        Object::BigInt(BigInt::from(i64::MIN) - 1),
        Object::long_str("sixteen bytes, ü"),
        Object::Bytes(Bytes::new()),
        Object::ByteArray(crate::heap::ByteArray { bytes: b"ab"[..].into(), version: 3 }),
        Object::MemoryView(crate::heap::MemoryView {
            owner: a,
            start: 8,
            stride: -4,
            count: 3,
            version: 1,
            format: b'i',
            is_readonly: true,
        }),
        Object::SpelledFloat { number: 1000.0, text: "1E3".into() },
        Object::Complex(crate::heap::Complex { real: -0.0, imag: 2.5 }),
        Object::List(scalars()),
        Object::Tuple([a, b].into()),
        Object::Dict(shaped()),
        Object::Dict(shaped()),
        Object::Dict(holed()),
        Object::Set(holed()),
        Object::FrozenSet(holed()),
        Object::Set(
            Dict::from_entries([(a, Value::NONE), crate::heap::DUMMY].repeat(4))
                .into_slotted(3)
                .unwrap(),
        ),
        Object::Range(Range { start: i64::MIN, stop: 5, step: -3 }),
        Object::Slice { start: a, stop: b, step: c },
        Object::DictView { dict: a, part: DictPart::Items },
        Object::Iterator(Iter { class: Type::Zip, source: a, extra: b, position: -7 }),
        Object::Cell(Value::UNBOUND),
        Object::Function(Box::new(function)),
        Object::Method { function: a, receiver: b },
        generator(GeneratorState::Suspended),
        Object::Class(Box::new(class)),
        Object::Class(Box::new(with_lineage)),
        Object::Instance(Instance { class: a, attributes: b, payload: c }),
        Object::Exception(Box::new(exception)),
        Object::Property { get: a, set: b, delete: c },
        Object::StaticMethod(a),
        Object::ClassMethod(b),
        Object::Super { class: a, receiver: b },
    ]
}

fn with_everything(mut machine: Machine) -> Machine {
    let items = objects().into_iter().map(|it| machine.heap.allocate(it).unwrap()).collect();
    set_state(&mut machine, items);
    machine
}

fn assert_has_everything(heap: &Heap, list: Value) {
    let items = heap.items(list).unwrap();
    assert_eq!(items.len(), objects().len());
    for (item, expected) in items.iter().zip(objects()) {
        let found = heap.get_or_tombstone(item.as_object().unwrap()).unwrap();
        assert_eq!(format!("{found:?}"), format!("{expected:?}"));
    }
}

#[test]
fn every_kind_of_value_and_object_survives_a_hop() {
    let restored = hop(&with_everything(machine()));
    assert_has_everything(&restored.heap, state(&restored));
}

#[test]
fn a_small_agent_is_a_small_image() {
    let mut machine = machine();
    call(&mut machine, Role::Call, Value::NONE);
    call(&mut machine, Role::Call, Value::NONE);
    set_state(&mut machine, vec![Value::int(1), short("two"), Value::float(3.0)]);
    let image = machine.save().unwrap();
    assert!(image.len() < 120, "{} bytes", image.len());

    assert_eq!(restore(&machine, image).unwrap().frames, machine.frames);
}

#[test]
fn large_bytes_share_the_image() {
    let mut machine = machine();
    *state_mut(&mut machine) = machine.heap.new_bytes(vec![7; 100_000]).unwrap();
    let image = machine.save().unwrap();
    let restored = restore(&machine, image.clone()).unwrap();
    let Ok(Some(Object::Bytes(bytes))) = restored.heap.object(state(&restored)) else { panic!() };
    assert!(image.as_ptr_range().contains(&bytes.as_ptr()));
}

#[test]
fn a_dropped_blob_goes_at_the_next_save() {
    let mut machine = with_records(machine(), 200);
    machine.stack[0] = machine.heap.new_bytes(vec![7; 1 << 20]).unwrap();
    let mut machine = hop(&machine);
    machine.stack[0] = Value::NONE;
    assert_eq!(machine.save(), machine.save_exact());
}

#[test]
fn small_garbage_travels_for_a_bounded_number_of_hops() {
    let mut machine = hop(&with_records(machine(), 1000));
    *state_mut(&mut machine) = Value::NONE;
    let mut hops = 0;
    while machine.heap.restored().arena().count() > 0 {
        machine = hop(&machine);
        hops += 1;
    }
    assert!((2..100).contains(&hops), "{hops} hops");
}

#[test]
fn a_deep_heap_needs_no_deep_stack() {
    let mut machine = machine();
    for _ in 0..300_000 {
        let inner = state(&machine);
        set_state(&mut machine, vec![inner]);
    }
    collect(&mut machine).unwrap();
    assert_eq!(hop(&machine).save_exact(), machine.save_exact());
}
