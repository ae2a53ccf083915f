import asyncio
import codecs
import os
import platform
import unicodedata
from concurrent.futures import Future, ThreadPoolExecutor

attempt = Future()
attempt.add_done_callback(lambda done: print(repr(done.exception())))
attempt.set_exception(KeyError("bolts"))
print(attempt.done(), attempt.cancel(), ThreadPoolExecutor.__name__)


async def later():
    pass


print(asyncio.iscoroutinefunction(later), asyncio.iscoroutinefunction(len), asyncio.iscoroutine(1), asyncio.TimeoutError)
try:
    asyncio.get_running_loop()
except RuntimeError as error:
    print(error)
print(os.cpu_count() >= 1, platform.system())
print("bü".encode("punycode"), b"b-eha".decode("punycode"), "Bü.de".encode("idna"), b"xn--b-eha.de".decode("idna"))
print(codecs.encode("abc", "rot13"), codecs.decode(b"4142", "hex"), codecs.encode(b"a", "base64"))
for character in "a½²日א(é\U0010ffff":
    print(unicodedata.east_asian_width(character), unicodedata.bidirectional(character), unicodedata.mirrored(character))
    print(unicodedata.decomposition(character), unicodedata.numeric(character, None), unicodedata.digit(character, None))
