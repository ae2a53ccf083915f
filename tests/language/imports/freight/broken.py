print("starting")
raise KeyError("broken")
