import contextvars
import copy
import decimal
import io
import pickle
import time

variable, moment = contextvars.ContextVar("depot"), time.gmtime(0)
for each in variable, variable.set(1), contextvars.copy_context(), decimal.getcontext(), decimal.Context(prec=3), moment:
    print(hasattr(each, "__dict__"))
print(moment.tm_gmtoff, pickle.loads(pickle.dumps(moment)).tm_gmtoff, copy.copy(decimal.Context(prec=3)).prec)

text = io.TextIOWrapper(io.BufferedRandom(io.BytesIO(b"a\nb\n")), encoding="utf-8")
print(text.readline(), text.tell(), text.read(), text.write("c"), vars(text), vars(text.buffer))


class Named(decimal.Context):
    pass


named = Named(prec=2)
named.name = "coarse"
print(vars(named), named.divide(1, 3), named.sqrt(2))
