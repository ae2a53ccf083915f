//! Exceptions as objects: making them, and their attributes.

use super::price::EXCEPTION_FUEL;
use crate::error::{Result, type_error, unsupported};
use crate::heap::{Exception, Object, VALUE_BYTES};
use crate::library::{Args, Native};
use crate::machine::Machine;
use crate::types::Type;
use crate::value::Value;

pub const NATIVES: &[Native] = &[
    Native::method("BaseException.__init__", initialize),
    Native::method("BaseException.with_traceback", with_traceback),
    Native::method("BaseException.add_note", |machine, args| {
        machine.delegate("_add_note", &args.exactly::<2>()?)
    }),
    Native::getter("BaseException.args", |machine, args| Ok(payload(machine, args)?.arguments)),
    Native::getter("BaseException.__cause__", |machine, args| Ok(payload(machine, args)?.cause)),
    Native::getter(
        "BaseException.__context__",
        |machine, args| Ok(payload(machine, args)?.context),
    ),
    Native::getter("BaseException.__suppress_context__", |machine, args| {
        Ok(Value::bool(payload(machine, args)?.suppress_context))
    }),
    Native::getter("BaseException.__traceback__", traceback),
    Native::getter("StopIteration.value", first_argument),
    Native::getter("SystemExit.code", exit_code),
    Native::getter("SyntaxError.msg", first_argument),
    Native::getter("ImportError.msg", first_argument),
    Native::getter("ImportError.name", |_, _| Ok(Value::NONE)),
    Native::getter("ImportError.path", |_, _| Ok(Value::NONE)),
    Native::getter("OSError.filename", |_, _| Ok(Value::NONE)),
    Native::getter("OSError.filename2", |_, _| Ok(Value::NONE)),
    Native::getter("OSError.errno", |machine, args| os_error_field(machine, args, 0)),
    Native::getter("OSError.strerror", |machine, args| os_error_field(machine, args, 1)),
];

impl Machine {
    pub(crate) fn new_exception(&mut self, class: Value, arguments: &[Value]) -> Result<Value> {
        self.heap.charge(EXCEPTION_FUEL)?;
        let class = match (class.as_type(), arguments) {
            (Some(Type::OsError), [number, _]) => {
                Value::builtin_type(os_error_class(self.heap.plain(*number)?))
            }
            _ => class,
        };
        if (3..=5).contains(&arguments.len())
            && self.heap.builtin_ancestor(class)?.is_subtype_of(Type::OsError)
        {
            return Err(unsupported("an `OSError` with a file name"));
        }
        if arguments.len() == 2
            && self.heap.builtin_ancestor(class)?.is_subtype_of(Type::SyntaxError)
        {
            return Err(unsupported("a `SyntaxError` with a position"));
        }
        let exception = Exception {
            generators: Value::NONE,
            arguments: self.heap.new_tuple(arguments)?,
            cause: Value::NONE,
            context: Value::NONE,
            suppress_context: false,
            traceback: Vec::new(),
        };
        let payload = self.heap.allocate(Object::Exception(Box::new(exception)))?;
        self.heap.new_instance(class, payload)
    }

    /// Assigns to one of the attributes that every exception has, if `name` is one. May ask.
    pub(super) fn change_exception_field(
        &mut self,
        exception: Value,
        name: Value,
        value: Option<Value>,
    ) -> Result<bool> {
        let fields = ["args", "__cause__", "__context__", "__suppress_context__", "__traceback__"];
        let name = self.heap.str(&name)?;
        if matches!(name, "encoding" | "object" | "start" | "end" | "reason")
            && matches!(
                self.heap.builtin_type_of(exception)?,
                Type::UnicodeEncodeError | Type::UnicodeDecodeError
            )
        {
            return Err(unsupported(format!("changing `{name}` of a codec's error")));
        }
        let Some(field) = fields.into_iter().find(|field| *field == name) else { return Ok(false) };
        let value = value.ok_or_else(|| type_error(format!("{field} may not be deleted")))?;
        let is_link = value.is_none() || self.heap.exception(value)?.is_some();
        match field {
            "args" if has_fields(self.heap.builtin_type_of(exception)?) => {
                return Err(unsupported("assigning the `args` of an exception that has fields"));
            }
            "args" => {
                let arguments = self.collect(value)?;
                self.exception_mut(exception)?.arguments = self.heap.new_tuple(arguments)?;
            }
            "__cause__" if is_link => {
                let payload = self.exception_mut(exception)?;
                (payload.cause, payload.suppress_context) = (value, true);
            }
            "__context__" if is_link => self.exception_mut(exception)?.context = value,
            "__suppress_context__" if value == Value::TRUE || value == Value::FALSE => {
                self.exception_mut(exception)?.suppress_context = value == Value::TRUE;
            }
            "__traceback__" => self.set_traceback(exception, value)?,
            _ => return Err(type_error(format!("{field} cannot be set to this value"))),
        }
        Ok(true)
    }

    fn set_traceback(&mut self, exception: Value, traceback: Value) -> Result<()> {
        match self.heap.builtin_type_of(traceback)? {
            Type::None => {
                let exception = self.exception_mut(exception)?;
                exception.traceback.clear();
                exception.generators = Value::NONE;
            }
            Type::Traceback => {
                let positions = self.positions_in(traceback)?.to_vec();
                self.heap.grow(positions.len() * VALUE_BYTES)?;
                self.exception_mut(exception)?.traceback = positions;
            }
            _ => return Err(type_error("__traceback__ must be a traceback or None")),
        }
        Ok(())
    }
}

/// Whether CPython keeps copies of its arguments as fields, which we read from the arguments.
fn has_fields(class: Type) -> bool {
    use Type::{OsError, StopIteration, SyntaxError, SystemExit};
    [OsError, StopIteration, SyntaxError, SystemExit].iter().any(|each| class.is_subtype_of(*each))
}

/// A field has this value only if the built-in `__init__` was given the arguments, and with an
/// `__init__` of the program's there is no telling.
fn field(machine: &Machine, args: Args<'_>, value: Value) -> Result<Value> {
    if !value.is_none() && machine.heap.special(args.positional[0], "__init__")?.is_some() {
        return Err(unsupported(format!("`{}` in a subclass with its own `__init__`", args.name)));
    }
    Ok(value)
}

/// The subclass that `OSError(number, text)` makes, by Linux's numbers.
fn os_error_class(number: Value) -> Type {
    match number.as_int() {
        Some(1 | 13) => Type::PermissionError,
        Some(2) => Type::FileNotFoundError,
        Some(3) => Type::ProcessLookupError,
        Some(4) => Type::InterruptedError,
        Some(10) => Type::ChildProcessError,
        Some(11 | 114 | 115) => Type::BlockingIoError,
        Some(17) => Type::FileExistsError,
        Some(20) => Type::NotADirectoryError,
        Some(21) => Type::IsADirectoryError,
        Some(32 | 108) => Type::BrokenPipeError,
        Some(103) => Type::ConnectionAbortedError,
        Some(104) => Type::ConnectionResetError,
        Some(110) => Type::TimeoutError,
        Some(111) => Type::ConnectionRefusedError,
        _ => Type::OsError,
    }
}

fn payload<'a>(machine: &'a Machine, args: Args<'_>) -> Result<&'a Exception> {
    let [exception] = args.exactly()?;
    machine.heap.exception(exception)?.ok_or_else(|| args.error("needs an exception"))
}

fn initialize(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    use Type::{AttributeError, ImportError, NameError};
    let exception = args.positional[0];
    let class = machine.heap.builtin_type_of(exception)?;
    let has_keywords =
        [AttributeError, ImportError, NameError].iter().any(|each| class.is_subtype_of(*each));
    if has_keywords && !args.keywords.is_empty() {
        return Err(unsupported(format!("giving keywords to `{}`", class.name())));
    }
    machine.exception_mut(exception)?.arguments =
        machine.heap.new_tuple(&args.any_number()?[1..])?;
    Ok(Value::NONE)
}

fn with_traceback(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let [exception, traceback] = args.exactly()?;
    machine.set_traceback(exception, traceback).map(|()| exception)
}

fn traceback(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    machine.new_traceback(payload(machine, args)?.traceback.clone())
}

fn first_argument(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let arguments = machine.heap.items(payload(machine, args)?.arguments)?;
    field(machine, args, arguments.first().copied().unwrap_or(Value::NONE))
}

fn exit_code(machine: &mut Machine, args: Args<'_>) -> Result<Value> {
    let arguments = payload(machine, args)?.arguments;
    if machine.heap.items(arguments)?.len() > 1 {
        field(machine, args, arguments)
    } else {
        first_argument(machine, args)
    }
}

fn os_error_field(machine: &mut Machine, args: Args<'_>, index: usize) -> Result<Value> {
    let arguments = machine.heap.items(payload(machine, args)?.arguments)?;
    field(machine, args, if arguments.len() == 2 { arguments[index] } else { Value::NONE })
}
