import io
import zipfile

stream = io.BytesIO()
with zipfile.ZipFile(stream, "w") as archive:
    for name, method in ("stock.csv", zipfile.ZIP_DEFLATED), ("größe/note.txt", zipfile.ZIP_STORED):
        archive.writestr(zipfile.ZipInfo(name, (2026, 3, 14, 9, 26, 52)), "sku,40\n" * 3, method)

with zipfile.ZipFile(io.BytesIO(stream.getvalue())) as archive:
    print([(it.filename, it.file_size, it.CRC, it.date_time) for it in archive.infolist()])
    print(archive.read("größe/note.txt"))
    with archive.open("stock.csv") as member:
        print(list(io.TextIOWrapper(member, "utf-8")))

for damaged in stream.getvalue()[:40], stream.getvalue().replace(b"40\nsku", b"41\nsku"):
    try:
        zipfile.ZipFile(io.BytesIO(damaged)).read("größe/note.txt")
    except zipfile.BadZipFile as error:
        print(error)
