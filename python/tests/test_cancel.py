"""Cancelling runs an agent's handlers, and killing does not."""

import time

import pytest

RESERVING = """
from waypoint import here, places, rebind, sleep, travel

stock = rebind("inventory")

def main(key, pause):
    home = here()
    stock.put(key, "reserved")
    try:
        travel(places()[-1])
        sleep(3600)
    finally:
        travel(home)
        stock.put(key, "unwinding")
        try:
            sleep(pause)
        finally:
            stock.put(key, "released")
"""
