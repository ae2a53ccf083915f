//! The arguments of a call to a native function.

use crate::error::{Interrupt, Result, type_error};
use crate::value::Value;

#[derive(Clone, Copy)]
pub struct Args<'a> {
    /// The native's, for messages.
    pub name: &'static str,
    /// A method's receiver is the first.
    pub positional: &'a [Value],
    pub keywords: &'a [(Value, Value)],
}

impl<'a> Args<'a> {
    /// So many positional arguments, and nothing else.
    #[inline]
    pub fn exactly<const N: usize>(self) -> Result<[Value; N]> {
        self.any_number()?.try_into().map_err(|_| self.error("got the wrong number of arguments"))
    }

    /// The positional arguments, if there are no others.
    #[inline]
    pub fn any_number(self) -> Result<&'a [Value]> {
        if !self.keywords.is_empty() {
            return Err(self.error("takes no keyword arguments"));
        }
        Ok(self.positional)
    }

    /// Matches the arguments to required and optional parameters. An empty name makes a parameter
    /// positional-only, and a leading `*` makes it keyword-only. So `sorted` has
    /// `bind([""], ["*key", "*reverse"])`.
    #[inline(always)]
    pub fn bind<const R: usize, const O: usize>(
        self,
        required: [&str; R],
        optional: [&str; O],
    ) -> Result<([Value; R], [Option<Value>; O])> {
        let is_positional = |name: &&str| name.as_bytes().first() != Some(&b'*');
        if let (Some((first, rest)), []) = (self.positional.split_first_chunk(), self.keywords)
            && required.iter().all(is_positional)
            && optional.get(..rest.len()).is_some_and(|given| given.iter().all(is_positional))
        {
            return Ok((*first, std::array::from_fn(|at| rest.get(at).copied())));
        }
        self.bind_by_name(required, optional)
    }

    fn bind_by_name<const R: usize, const O: usize>(
        self,
        required: [&str; R],
        optional: [&str; O],
    ) -> Result<([Value; R], [Option<Value>; O])> {
        let (mut first, mut rest) = ([None; R], [None; O]);
        let names = || required.iter().chain(&optional);
        if self.positional.len() > names().filter(|name| !name.starts_with('*')).count() {
            return Err(self.error("got too many arguments"));
        }
        for (slot, value) in first.iter_mut().chain(&mut rest).zip(self.positional) {
            *slot = Some(*value);
        }
        for (keyword, value) in self.keywords {
            let keyword = keyword.as_short_str().filter(|keyword| !keyword.is_empty());
            let mut slots = first.iter_mut().chain(&mut rest).zip(names());
            match slots.find(|(_, name)| Some(name.trim_start_matches('*')) == keyword) {
                Some((slot @ None, _)) => *slot = Some(*value),
                Some(_) => return Err(self.error("got two values for one argument")),
                None => return Err(self.error("got an unexpected keyword argument")),
            }
        }
        if first.contains(&None) {
            return Err(self.error("is missing a required argument"));
        }
        Ok((first.map(|value| value.unwrap_or(Value::NONE)), rest))
    }

    #[cold]
    pub fn error(self, problem: &str) -> Interrupt {
        type_error(format!("{}() {problem}", self.name.trim_end_matches("()")))
    }
}
