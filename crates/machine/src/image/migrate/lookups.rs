//! How a member of a class can be found by code that does not spell its name.
//!
//! The uses of a member can be counted only if its name cannot come to a lookup in any other way: from the library's code,
//! from the program's data, or by being computed.

use foldhash::{HashMap, HashSet};

use super::anatomy::{is_programs, owner};
use super::differences::{Member, Nature};
use super::names::own_routines;
use super::operands::looked_up;
use super::past::{FINDERS_OF_METHODS, Past};
use super::uses::text_of;
use crate::bytecode::{Code, Op};
use crate::heap::{Heap, Id, Object, Position};
use crate::program::{ModuleId, Program};
use crate::value::Value;

/// These take the names of members as text. They read a member or see that it is there, but call no method.
const READERS_OF_MEMBERS: [&str; 7] =
    ["Formatter", "dir", "format", "format_map", "get_field", "hasattr", "vformat"];

pub struct Lookups {
    can_find_any: bool,
    can_read_any: bool,
    /// Those in the library's code, and in any tuple or list, such as `__match_args__`.
    listed: HashSet<String>,
    /// The program's objects that hold each text, as a protocol does the names that it asks for.
    holders: HashMap<String, Vec<Id>>,
}

impl Lookups {
    pub fn of(heap: &Heap, whole: &Past) -> Lookups {
        let program = heap.program();
        let mut listed = named_by_library(program, whole);
        let mut holders = HashMap::<_, Vec<_>>::default();
        for (index, object) in program.objects.iter().enumerate() {
            let id = Id::frozen(index);
            let is_own = is_programs(program, owner(program, id));
            let is_list = matches!(object, Object::Tuple(_) | Object::List(_));
            if (is_own || is_list) && whole.may_have_reached(Value::object(id)) {
                object.for_each_value(|part| {
                    let Ok(text) = heap.str(&part) else { return };
                    let text = text.to_owned();
                    if is_list {
                        listed.insert(text.clone());
                    }
                    holders.entry(text).or_default().push(id);
                });
            }
        }
        Lookups {
            can_find_any: FINDERS_OF_METHODS.iter().any(|it| whole.may_have_named(it)),
            can_read_any: may_read_by_text(program, whole),
            listed,
            holders,
        }
    }

    pub fn may_find(&self, member: &Member) -> bool {
        let mut holders = self.holders.get(&member.name).into_iter().flatten();
        let is_listed = self.listed.contains(&member.name);
        self.can_find_any
            || match member.nature {
                Nature::Description => false,
                Nature::Method => is_listed,
                Nature::Data => is_listed || self.can_read_any,
                Nature::OneSided => {
                    is_listed || self.can_read_any || holders.any(|it| *it != member.holder)
                }
            }
    }
}

/// A top level counts too, for it can give a reader another name.
fn may_read_by_text(program: &Program, whole: &Past) -> bool {
    own_routines(program).any(|routine| {
        let (code, module) = (&program.routine(routine).code, program.module_of(routine));
        let is_top_level = module.is_own && module.top_level == routine;
        (0..code.ops.len()).any(|pc| {
            looked_up(program, code, code.ops[pc])
                .is_some_and(|it| READERS_OF_MEMBERS.contains(&it))
                && !is_method_of_a_literal(code, pc)
                && (is_top_level || whole.may_have_run(Position { routine, pc: pc as u32 }))
        })
    })
}

/// The fields of such a template count as uses where it stands.
fn is_method_of_a_literal(code: &Code, pc: usize) -> bool {
    matches!(code.ops[..=pc], [.., Op::Const(it), Op::LoadMethod(_) | Op::GetAttr(_)] if text_of(code, it).is_some())
        && !code.ops.iter().any(|it| it.jump().is_some_and(|it| it.0 as usize == pc))
}

/// The names by which the library's code finds attributes.
fn named_by_library(program: &Program, whole: &Past) -> HashSet<String> {
    let is_reached = |it| it == ModuleId::PRELUDE || whole.may_have_reached(Value::module(it));
    let routines = program
        .routines
        .iter()
        .filter(|it| !is_programs(program, it.module) && is_reached(it.module));
    let mut names = HashSet::default();
    for code in routines.map(|it| &it.code) {
        let looked_up = || code.ops.iter().filter_map(|it| looked_up(program, code, *it));
        names.extend(looked_up());
        if looked_up().any(|it| it == "hasattr" || FINDERS_OF_METHODS.contains(&it)) {
            names.extend((0..code.constants.len() as u32).filter_map(|it| text_of(code, it)));
        }
    }
    names.into_iter().map(str::to_owned).collect()
}
