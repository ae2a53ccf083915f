class Settings:
    match ("north", [1, 2]):
        case (namespace, [first, *rest]):
            label = f"{namespace}/{first}"


print(Settings.namespace, Settings.first, Settings.rest, Settings.label)
