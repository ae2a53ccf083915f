# All top levels run in one machine

## The problem

Each module's top level ran in a machine of its own, before its importer's, and was frozen at once (journal 82). That cannot run a circular import, which most
packages have. It also needs to know every import before anything runs, and the standard library decides many of its imports in `try` and `if`. And a library's
top level could not change another module, which `ABCMeta.register` does.

## The options

Only the chosen one was built. The others were rejected by reasoning.

| option | |
|---|---|
| Freeze the heap each time a top level ends | The importers' top levels are then half run, and their objects are half made. Every later change to those would have to be stored as a difference. |
| Run everything, and ship each module's code and one blob of all the values | Simple, but every edit would ship the values of the whole standard library and of every large table again. |
| **Run everything, and then divide the heap among the modules** | Each module keeps its own hash, and an edit changes an importer only if it changes what the importer holds. |

An object belongs to the first module with a global that holds it, or else to the first whose objects reach it. Modules can then refer to each other in cycles, so the
linker gives all objects their addresses before it decodes any. `order.rs`, which refused the programs that could tell our order from Python's, is gone.

`import` is now a function of the prelude. When it names a module that the program lacks, the machine stops, and the builder adds that module's code. The same stop gives a top level
`eval` and `exec`, data files and time zones: each is a module with an odd name.

## Imports inside functions

The contract says that a top level runs once, at the build. Python runs it when the `import` is reached, which may be never. So the builder imports such modules after the main one. If one
fails, or changes the state of another of the program's modules, the build starts again without running it, and it runs in each agent that imports it. That is exactly Python's meaning, at
the price of a larger image. Starting again needs no snapshot, so a build in which nothing goes wrong pays nothing.

The standard library's own functions import a great deal that no agent will use: `doctest`, `pickle`, `argparse`. We follow such an import only if the program mentions the function's name,
as it does `strptime`. A wrong guess is `Unsupported`, with advice to add the import. It is never an `ImportError`.

`python-stdnum` imports `stdnum.nl.iban` by a computed name, and catches `ImportError` for countries that it lacks. So a package that mentions `__import__` or `import_module` ships all its modules, and
the program keeps a list of what was installed in each package.

## `__subclasses__`

Scanning the heap would have shown when garbage is collected, and so whether an agent had hopped. A list in each class would keep every local class in the agent's state for good. Instead a build keeps one list of all classes,
and drops it at its end unless the program mentions `__subclasses__` or `singledispatch`. `ABCMeta` does not need the list: a registration is added to all the abstract ancestors instead.

## Annotations

Journal 83 left the annotations of functions out, because they make a closure slower to create and larger to ship. `singledispatch`, `inspect.signature` and `attrs` all read them, so they are now evaluated. An annotated
closure carries two more dicts. A function that a top level made costs an agent nothing, as before.

## What went wrong

- The first version set `package.module` when it imported a module early. That counted as a change to the package, so every such module was left to the agents. This was found by reading, before any test ran.
- With the whole standard library on the young heap, saving after every instruction would have made the conformance tests far too slow. They now run the library's top levels first, link the result, and single-step
  only the program's own. So the library's *functions* are tested with a save after every instruction, and its *top levels* are not. No agent ever runs those.
