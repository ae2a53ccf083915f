//! Keywords and names of attributes that are instances of a subclass of `str`, such as the members of an enum.
//!
//! As in CPython, such a name keeps its class when it becomes a key. But a node of release 0.4 finds an attribute only by a
//! plain key, and the libraries of stored programs expect none other. So names are made plain in those programs, and while
//! the cluster may have such a node. That goes for top levels as for agents: whoever builds a program says so.
//!
//! All but the test for a stored program can go once no cluster can have a node of release 0.4.

use crate::error::Result;
use crate::machine::Machine;
use crate::value::Value;

impl Machine {
    /// Says that the cluster may still have nodes of release 0.4 or earlier.
    pub fn expect_older_nodes(&mut self) {
        self.may_meet_older_nodes = true;
    }

    /// What a keyword is as a key.
    pub(super) fn as_key(&self, name: Value) -> Result<Value> {
        let plain = self.heap.plain(name)?;
        let keeps_class = || !self.may_meet_older_nodes && self.program().is_built_after_0_4();
        Ok(if plain != name && keeps_class() { name } else { plain })
    }

    /// Sets an entry of the `__dict__` of an instance or a function. No lookup finds an attribute by a name's own `__hash__`.
    pub(super) fn set_in_own_dict(&mut self, dict: Value, name: Value, value: Value) -> Result<()> {
        match self.heap.insert(dict, self.as_key(name)?, value) {
            Err(error) if error.is_custom_key() => {
                self.heap.insert(dict, self.heap.plain(name)?, value)
            }
            inserted => inserted,
        }
        .map(drop)
    }
}
