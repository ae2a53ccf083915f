//! How native code calls the program without being on the host's stack while the program runs.
//!
//! An instruction is *restartable*: it keeps its operands until it succeeds. Native code that needs
//! the program's help **asks**, which abandons the instruction and pushes a frame. When that frame
//! returns, its value is kept as an answer and the instruction runs again from the start, and this
//! time the same question gets the answer. So native code follows two rules:
//!
//! 1. Change nothing that the program can see before the last question. Allocating is fine.
//! 2. Ask a bounded number of questions, for each one repeats the work before it. Where there could
//!    be one per item, or where the program could watch the work half done, **delegate** the whole
//!    job to a twin in the prelude, written in the agent language.
//!
//! The program runs between the two attempts, and may change what made the code ask. So each answer
//! is kept with its question, and an instruction that asks another, or leaves one unused, is
//! `Unsupported`: a native that breaks the rules cannot go wrong silently.

use super::call::binds_as_method;
use super::price::HELPER_FUEL;
use crate::error::{Cause, Interrupt, Result, fault, unsupported};
use crate::heap::Object;
use crate::machine::Machine;
use crate::program::ModuleId;
use crate::value::Value;

/// On the stack a question is its topic and its subject, and the answer follows them.
pub(super) const QUESTION_SLOTS: usize = 2;
pub(super) const ANSWER_SLOTS: usize = QUESTION_SLOTS + 1;

const COMPARISONS: [&str; 6] = ["__eq__", "__ne__", "__lt__", "__le__", "__gt__", "__ge__"];

/// The name of a helper or of a special method, as a value that is the same on every host.
#[inline]
pub(super) fn topic(name: &str) -> Value {
    Value::short_str(name).unwrap_or_else(|| constant_topic(name))
}

pub(super) const fn constant_topic(name: &str) -> Value {
    if name.len() <= crate::value::SHORT_STR_BYTES_MAX {
        return Value::name(name);
    }
    let (mut digest, mut rest) = (0i64, name.as_bytes());
    while let [byte, later @ ..] = rest {
        (digest, rest) = (digest.wrapping_mul(131) ^ *byte as i64, later);
    }
    Value::int(digest)
}

impl Machine {
    /// The value of calling a function of the prelude.
    pub(crate) fn ask(&mut self, helper: &str, arguments: &[Value]) -> Result<Value> {
        // A helper's arguments may be made afresh for each attempt, so none can be the subject.
        let question = [topic(helper), Value::NONE];
        match self.answer_to(question) {
            Some(answer) => Ok(answer),
            None => Err(self.pose(question, self.helper(helper)?, arguments.to_vec())),
        }
    }

    /// What this helper has answered already, for code that might not choose to ask it again.
    pub(crate) fn earlier_answer(&mut self, helper: &str) -> Option<Value> {
        self.answer_to([topic(helper), Value::NONE])
    }

    /// The value of a special method, if the program defined it for the receiver's class.
    pub(crate) fn ask_special(
        &mut self,
        receiver: Value,
        name: &str,
        arguments: &[Value],
    ) -> Result<Option<Value>> {
        if receiver.as_object().is_none() {
            return Ok(None);
        }
        let question = [topic(name), receiver];
        // These give the same however often the instruction runs, so they need not be kept as answers.
        if self.heap.packed(receiver).is_some_and(|(_, it)| it.is_self_contained())
            && matches!(name, "__str__" | "__bool__" | "__int__" | "__float__")
            && let Some(value) = self.heap.special_shortcut(receiver, question[0])
        {
            return Ok(Some(value));
        }
        if let Some(answer) = self.answer_to(question) {
            return Ok(Some(answer));
        }
        let Some(method) = self.heap.special(receiver, name)? else { return Ok(None) };
        let (mut function, arguments) = self.method_call(method, receiver, arguments)?;
        if function != method && COMPARISONS.contains(&name) {
            function = self.helper("_call_comparison")?;
        }
        Err(self.pose(question, function, arguments))
    }

    /// Hands the rest of this instruction to a function of the prelude. Only for a native function
    /// or an instruction that would have returned that function's value as its own.
    pub(crate) fn delegate<T>(&self, helper: &str, arguments: &[Value]) -> Result<T> {
        Err(Cause::Delegate { function: self.helper(helper)?, arguments: arguments.to_vec() }
            .into())
    }

    /// The same for a method that was found in the receiver's class.
    pub(crate) fn delegate_method<T>(
        &self,
        method: Value,
        receiver: Value,
        arguments: &[Value],
    ) -> Result<T> {
        let (function, arguments) = self.method_call(method, receiver, arguments)?;
        Err(Cause::Delegate { function, arguments }.into())
    }

    /// The same for a call of anything.
    pub(super) fn delegate_call<T>(&self, callee: Value, mut arguments: Vec<Value>) -> Result<T> {
        if let Some(Object::Function(_)) = self.heap.object(callee)? {
            return Err(Cause::Delegate { function: callee, arguments }.into());
        }
        arguments.insert(0, callee);
        self.delegate("_call", &arguments)
    }

    /// For work that reads things between its questions, which the program may then change. It is
    /// first tried with `false`. If that would ask, it is done with `true`, and must then ask for
    /// all that could change too, so that each run reads the same.
    pub(crate) fn with_stable_reads(
        &mut self,
        mut work: impl FnMut(&mut Machine, bool) -> Result<Value>,
    ) -> Result<Value> {
        if self.answers_used == self.answers.len() {
            match work(self, false) {
                Err(interrupt) if matches!(*interrupt.0, Cause::Ask { .. }) => {}
                outcome => return outcome,
            }
        }
        work(self, true)
    }

    /// The next answer, if it was given to this very question.
    #[inline]
    fn answer_to(&mut self, question: [Value; QUESTION_SLOTS]) -> Option<Value> {
        let &[topic, subject, answer] = self.answers.get(self.answers_used..)?.first_chunk()?;
        ([topic, subject] == question).then(|| {
            self.answers_used += ANSWER_SLOTS;
            answer
        })
    }

    fn pose(
        &self,
        question: [Value; QUESTION_SLOTS],
        function: Value,
        arguments: Vec<Value>,
    ) -> Interrupt {
        let ask = || Cause::Ask { question, function, arguments }.into();
        self.check_answers_were_used().err().unwrap_or_else(ask)
    }

    /// For the end of an attempt, however it ended.
    #[inline]
    pub(super) fn check_answers_were_used(&self) -> Result<()> {
        if self.answers_used < self.answers.len() {
            return Err(unsupported("changing an operand from a method that its operation calls"));
        }
        Ok(())
    }

    pub(crate) fn helper(&self, name: &str) -> Result<Value> {
        self.heap.charge(HELPER_FUEL)?;
        let helper = self.heap.program().global(ModuleId::PRELUDE, name);
        helper.ok_or_else(|| fault(format!("the prelude has no `{name}`")))
    }

    /// Only a plain function can be entered directly. The prelude binds and calls anything else.
    pub(super) fn method_call(
        &self,
        method: Value,
        receiver: Value,
        arguments: &[Value],
    ) -> Result<(Value, Vec<Value>)> {
        if binds_as_method(&self.heap, method) {
            return Ok((method, [&[receiver], arguments].concat()));
        }
        Ok((self.helper("_call_method")?, [&[method, receiver], arguments].concat()))
    }
}
