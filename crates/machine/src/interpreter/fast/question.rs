//! `for` loops over iterators that call the program. The general path asks a helper of the prelude for each
//! item (`library/container/adapter.rs`), and this asks the same question and takes its answer.

use super::call::Entry;
use super::{FUEL_MARGIN, Sprint, require};
use crate::heap::{Heap, Iter, Object};
use crate::interpreter::call::binds_as_method;
use crate::interpreter::callback::{QUESTION_SLOTS, constant_topic};
use crate::interpreter::dispatch::NEXT;
use crate::interpreter::price::HELPER_FUEL;
use crate::library::container::numbered;
use crate::library::shortcut::Known;
use crate::stack::{Frame, Role};
use crate::types::Type;
use crate::value::Value;

struct Question {
    helper: Known,
    topic: Value,
    arguments: [Value; 2],
}

/// The question that gets an iterator's next item, if it costs no fuel to find that out.
#[inline(always)]
fn question_for(heap: &Heap, iterator: Value) -> Option<Question> {
    macro_rules! ask {
        ($helper:path, $arguments:expr) => {{
            let topic = const { constant_topic(Known::NAMES[$helper as usize].1) };
            Some(Question { helper: $helper, topic, arguments: $arguments })
        }};
    }
    let instance = match *heap.peek(iterator)? {
        Object::Iterator(Iter { class, source, extra, .. }) => match (class, heap.peek(source)?) {
            (Type::Map, Object::Tuple(_)) => return None,
            (Type::Map, _) => return ask!(Known::NextOfMap, [extra, source]),
            (Type::Zip, Object::Tuple(pair)) if pair.len() == 2 => {
                use Type::{Enumerate, Itertool, Zip};
                let has_sources = |it: &Value| {
                    matches!(
                        heap.peek(*it),
                        Some(
                            Object::Iterator(Iter { class: Enumerate | Itertool | Zip, .. })
                                | Object::Moved
                        )
                    )
                };
                require(!pair.iter().any(has_sources))?;
                return ask!(Known::NextOfZip, [source, extra]);
            }
            (Type::Filter, _) => return ask!(Known::NextOfFilter, [extra, source]),
            (
                Type::Enumerate,
                Object::Generator(_) | Object::Iterator(Iter { class: Type::SequenceIterator, .. }),
            ) => {
                return ask!(Known::NextOr, [source, Value::EXHAUSTED]);
            }
            (Type::SequenceIterator, _) if extra == Value::TRUE => source,
            _ => return None,
        },
        _ => iterator,
    };
    ask!(Known::NextByFunction, [special_function(heap, instance, NEXT)?, instance])
}

/// A special method of an instance, if it is a plain function.
#[inline(always)]
pub(super) fn special_function(heap: &Heap, instance: Value, name: Value) -> Option<Value> {
    let Object::Instance(instance) = heap.glance(instance)? else { return None };
    let method = heap.inherited(instance.class, name).ok()??;
    binds_as_method(heap, method).then_some(method)
}

impl Sprint<'_> {
    #[inline(never)]
    pub(super) fn ask_for_item(&mut self, iterator: Value) -> Option<()> {
        let Question { helper, topic, arguments: [first, second] } =
            question_for(self.heap, iterator)?;
        let (helper, top) = (self.heap.known(helper)?, self.top);
        require(self.fuel >= 2 * FUEL_MARGIN)?;
        *self.stack.get_mut(top..)?.first_chunk_mut()? =
            [topic, Value::NONE, Value::NONE, first, second];
        let anchor_at = top + QUESTION_SLOTS;
        self.top = anchor_at + 3;
        let entry = Entry { anchor_at, first: anchor_at + 1, receiver: None, keywords: 0 };
        if self.enter(helper, entry, Role::Answer).is_none() {
            self.top = top;
            return None;
        }
        self.fuel -= HELPER_FUEL as u64;
        self.frames.iter_mut().nth_back(1)?.answers = QUESTION_SLOTS as u32;
        Some(())
    }

    /// Returns from the helper, and runs the loop's instruction again with its answer.
    #[inline(never)]
    pub(super) fn answer_with_item(&mut self, caller: Frame, end: u32) -> Option<()> {
        let &[iterator, topic, Value::NONE, _anchor] = self.stack.get(..self.base)?.last_chunk()?
        else {
            return None;
        };
        require(caller.answers as usize == QUESTION_SLOTS)?;
        let question = question_for(self.heap, iterator).filter(|it| it.topic == topic)?;
        let item = self.peek(0)?;
        self.frames.iter_mut().nth_back(1)?.answers = 0;
        self.pop_frame(caller);
        self.top -= QUESTION_SLOTS;
        // The `Return` costs a unit, and so does the answer.
        self.fuel -= 2;
        match question.helper {
            _ if item == Value::EXHAUSTED => self.jump(1, end),
            Known::NextOr => self.make(0, |heap| numbered(heap, iterator, item)),
            _ => self.give(0, item),
        }
    }
}
