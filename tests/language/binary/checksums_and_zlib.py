import binascii
import hashlib
import zlib


def attempt(function, *arguments, **keywords):
    try:
        return function(*arguments, **keywords)
    except Exception as error:
        return type(error).__name__


data = b"depot-7,sku-1234,17\n" * 20
print(binascii.hexlify(b"\0\xff", "-"), binascii.unhexlify("00fF"), binascii.b2a_base64(b"abcd"), binascii.crc32(data), binascii.crc_hqx(b"abc", 0))
for text in ("YWJjZA==", "YW Jj\nZA==junk", "YWJjZA", "Y", "=YWJj"):
    print(attempt(binascii.a2b_base64, text), attempt(binascii.a2b_base64, text, strict_mode=True))

print([zlib.compress(data, level).hex() for level in (1, 9)], zlib.compress(b"a", wbits=31), zlib.adler32(data))
packer, unpacker = zlib.compressobj(wbits=-15), zlib.decompressobj(-15)
packed = packer.compress(data) + packer.compress(b"end") + packer.flush()
print(unpacker.decompress(packed[:9]) + unpacker.decompress(packed[9:] + b"rest") == data + b"end", unpacker.eof, unpacker.unused_data)
print(zlib.decompress(zlib.compress(data)) == data, attempt(zlib.decompress, b"junk"), attempt(zlib.decompress, zlib.compress(data)[:-1]))

for name in "md5", "SHA1", "sha224", "sha384", "sha512", "sha3_256":
    running = hashlib.new(name, data)
    running.update(bytearray(b"more"))
    print(running.name, running.block_size, running.hexdigest())
print(hashlib.pbkdf2_hmac("sha1", b"password", b"salt", 2, 24).hex(), attempt(hashlib.new, "nonsense"))
