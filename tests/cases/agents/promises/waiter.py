from waypoint import sleep


def main(place, note):
    sleep(3600)
