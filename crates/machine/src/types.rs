//! The built-in classes. Images name them by position, so new ones go at the end of the table.

macro_rules! builtin_types {
    ($($variant:ident $name:literal < $base:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
        #[allow(clippy::enum_variant_names, reason = "the names are Python's")]
        pub enum Type {
            $($variant,)*
        }

        impl Type {
            pub const ALL: &[Type] = &[$(Type::$variant,)*];

            pub fn name(self) -> &'static str {
                match self {
                    $(Type::$variant => $name,)*
                }
            }

            /// `None` only for `object`.
            #[inline]
            pub fn base(self) -> Option<Type> {
                let base = match self {
                    $(Type::$variant => Type::$base,)*
                };
                (base != self).then_some(base)
            }

            pub fn named(name: &str) -> Option<Type> {
                match name {
                    $($name => Some(Type::$variant),)*
                    _ => None,
                }
            }
        }
    };
}

builtin_types! {
    Object "object" < Object,
    Type "type" < Object,
    None "NoneType" < Object,
    NotImplemented "NotImplementedType" < Object,
    Ellipsis "ellipsis" < Object,
    Int "int" < Object,
    Bool "bool" < Int,
    Float "float" < Object,
    Str "str" < Object,
    Bytes "bytes" < Object,
    List "list" < Object,
    Tuple "tuple" < Object,
    Dict "dict" < Object,
    Set "set" < Object,
    FrozenSet "frozenset" < Object,
    Range "range" < Object,
    Slice "slice" < Object,
    DictKeys "dict_keys" < Object,
    DictValues "dict_values" < Object,
    DictItems "dict_items" < Object,
    Function "function" < Object,
    Native "builtin_function_or_method" < Object,
    Method "method" < Object,
    Module "module" < Object,
    Cell "cell" < Object,
    Generator "generator" < Object,
    Property "property" < Object,
    StaticMethod "staticmethod" < Object,
    ClassMethod "classmethod" < Object,
    Super "super" < Object,
    Enumerate "enumerate" < Object,
    Zip "zip" < Object,
    Map "map" < Object,
    Filter "filter" < Object,
    Reversed "reversed" < Object,
    ListIterator "list_iterator" < Object,
    ListReverseIterator "list_reverseiterator" < Object,
    TupleIterator "tuple_iterator" < Object,
    StrIterator "str_iterator" < Object,
    StrAsciiIterator "str_ascii_iterator" < Object,
    BytesIterator "bytes_iterator" < Object,
    RangeIterator "range_iterator" < Object,
    SetIterator "set_iterator" < Object,
    DictKeyIterator "dict_keyiterator" < Object,
    DictValueIterator "dict_valueiterator" < Object,
    DictItemIterator "dict_itemiterator" < Object,
    DictReverseKeyIterator "dict_reversekeyiterator" < Object,
    DictReverseValueIterator "dict_reversevalueiterator" < Object,
    DictReverseItemIterator "dict_reverseitemiterator" < Object,
    DequeIterator "_deque_iterator" < Object,
    DequeReverseIterator "_deque_reverse_iterator" < Object,
    SequenceIterator "iterator" < Object,
    CallableIterator "callable_iterator" < Object,
    BaseException "BaseException" < Object,
    Exception "Exception" < BaseException,
    ArithmeticError "ArithmeticError" < Exception,
    FloatingPointError "FloatingPointError" < ArithmeticError,
    OverflowError "OverflowError" < ArithmeticError,
    ZeroDivisionError "ZeroDivisionError" < ArithmeticError,
    AssertionError "AssertionError" < Exception,
    AttributeError "AttributeError" < Exception,
    BufferError "BufferError" < Exception,
    EofError "EOFError" < Exception,
    ImportError "ImportError" < Exception,
    ModuleNotFoundError "ModuleNotFoundError" < ImportError,
    LookupError "LookupError" < Exception,
    IndexError "IndexError" < LookupError,
    KeyError "KeyError" < LookupError,
    MemoryError "MemoryError" < Exception,
    NameError "NameError" < Exception,
    UnboundLocalError "UnboundLocalError" < NameError,
    OsError "OSError" < Exception,
    BlockingIoError "BlockingIOError" < OsError,
    ChildProcessError "ChildProcessError" < OsError,
    ConnectionError "ConnectionError" < OsError,
    BrokenPipeError "BrokenPipeError" < ConnectionError,
    ConnectionAbortedError "ConnectionAbortedError" < ConnectionError,
    ConnectionRefusedError "ConnectionRefusedError" < ConnectionError,
    ConnectionResetError "ConnectionResetError" < ConnectionError,
    FileExistsError "FileExistsError" < OsError,
    FileNotFoundError "FileNotFoundError" < OsError,
    InterruptedError "InterruptedError" < OsError,
    IsADirectoryError "IsADirectoryError" < OsError,
    NotADirectoryError "NotADirectoryError" < OsError,
    PermissionError "PermissionError" < OsError,
    ProcessLookupError "ProcessLookupError" < OsError,
    TimeoutError "TimeoutError" < OsError,
    ReferenceError "ReferenceError" < Exception,
    RuntimeError "RuntimeError" < Exception,
    NotImplementedError "NotImplementedError" < RuntimeError,
    RecursionError "RecursionError" < RuntimeError,
    StopIteration "StopIteration" < Exception,
    SyntaxError "SyntaxError" < Exception,
    IndentationError "IndentationError" < SyntaxError,
    TabError "TabError" < IndentationError,
    SystemError "SystemError" < Exception,
    TypeError "TypeError" < Exception,
    ValueError "ValueError" < Exception,
    UnicodeError "UnicodeError" < ValueError,
    UnicodeDecodeError "UnicodeDecodeError" < UnicodeError,
    UnicodeEncodeError "UnicodeEncodeError" < UnicodeError,
    UnicodeTranslateError "UnicodeTranslateError" < UnicodeError,
    Warning "Warning" < Exception,
    BytesWarning "BytesWarning" < Warning,
    DeprecationWarning "DeprecationWarning" < Warning,
    EncodingWarning "EncodingWarning" < Warning,
    FutureWarning "FutureWarning" < Warning,
    ImportWarning "ImportWarning" < Warning,
    PendingDeprecationWarning "PendingDeprecationWarning" < Warning,
    ResourceWarning "ResourceWarning" < Warning,
    RuntimeWarning "RuntimeWarning" < Warning,
    SyntaxWarning "SyntaxWarning" < Warning,
    UnicodeWarning "UnicodeWarning" < Warning,
    UserWarning "UserWarning" < Warning,
    GeneratorExit "GeneratorExit" < BaseException,
    KeyboardInterrupt "KeyboardInterrupt" < BaseException,
    SystemExit "SystemExit" < BaseException,
    Moved "Moved" < Exception,
    AgentFailed "AgentFailed" < Exception,
    Deadlock "Deadlock" < Exception,
    Gone "Gone" < Exception,
    NoSuchResource "NoSuchResource" < Exception,
    Traceback "traceback" < Object,
    StopAsyncIteration "StopAsyncIteration" < Exception,
    ByteArray "bytearray" < Object,
    ByteArrayIterator "bytearray_iterator" < Object,
    MemoryView "memoryview" < Object,
    MemoryIterator "memory_iterator" < Object,
    Complex "complex" < Object,
    Itertool "_itertool" < Object,
    Cancelled "Cancelled" < BaseException,
}

impl Type {
    #[inline]
    pub fn is_subtype_of(self, ancestor: Type) -> bool {
        std::iter::successors(Some(self), |current| current.base()).any(|each| each == ancestor)
    }

    pub fn is_exception(self) -> bool {
        self.is_subtype_of(Type::BaseException)
    }

    pub fn is_descriptor(self) -> bool {
        matches!(self, Type::Property | Type::StaticMethod | Type::ClassMethod)
    }

    /// Whether it is one of the exceptions of the module `waypoint`.
    fn is_waypoints(self) -> bool {
        use self::Type::*;
        matches!(self, Moved | AgentFailed | Deadlock | Gone | NoSuchResource | Cancelled)
    }

    /// Whether a program can name this class without importing it.
    pub fn is_global(self) -> bool {
        use self::Type::*;
        let is_value = matches!(
            self,
            Int | Bool
                | Float
                | Str
                | Complex
                | Bytes
                | ByteArray
                | MemoryView
                | List
                | Tuple
                | Dict
                | Set
                | FrozenSet
                | Range
                | Slice
        );
        let is_for_classes =
            matches!(self, Object | Type | Property | StaticMethod | ClassMethod | Super);
        let is_adapter = matches!(self, Enumerate | Zip | Map | Filter | Reversed);
        is_value || is_for_classes || is_adapter || (self.is_exception() && !self.is_waypoints())
    }
}
