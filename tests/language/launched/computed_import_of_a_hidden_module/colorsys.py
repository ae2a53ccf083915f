DEPOTS = {"north": "blue"}
