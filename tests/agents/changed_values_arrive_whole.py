from datetime import datetime, timedelta, tzinfo
from ipaddress import ip_network

from waypoint import spawn

YARD, OFFICE = ip_network("10.0.0.0/8"), ip_network("10.1.0.0/16")


class Summer(tzinfo):
    def __init__(self):
        self.offsets = {}

    def utcoffset(self, moment):
        return self.offsets.setdefault(moment.day, timedelta(hours=1 + (moment.day >= 29)))


def noon(zone, day):
    moment = datetime(2026, 3, day, 12, tzinfo=zone)
    moment.utcoffset()
    return moment


def label():
    YARD.label = OFFICE.hostmask
    return YARD, OFFICE


def main():
    zone = Summer()
    print(spawn(noon, zone, 29).join() - noon(zone, 28), noon(Summer(), 29) - noon(zone, 28))
    yard, office = spawn(label).join()
    print(yard.label, yard == YARD, office is OFFICE)
