"""A temporary file is in the agent's memory, so it hops with the agent, open or not."""

import io
import os
import tempfile
import zipfile

from waypoint import places, travel


def main():
    with tempfile.TemporaryFile("w+", encoding="cp1252") as notes:
        notes.write("größe\n")
        travel(places()[1])
        notes.write("40\n")
        notes.seek(0)
        print(notes.readlines())

    with tempfile.NamedTemporaryFile(suffix=".csv", delete=False) as file:
        file.write(b"sku,40\n")
    travel(places()[0])
    with open(file.name, "a") as more:
        print("lot,7", file=more)
    with zipfile.ZipFile(stream := io.BytesIO(), "w", strict_timestamps=False) as archive:
        archive.write(file.name, "stock.csv")
    os.remove(file.name)
    print(os.path.exists(file.name), zipfile.ZipFile(stream).read("stock.csv"))
