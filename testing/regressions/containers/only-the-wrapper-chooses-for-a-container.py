"""An annotation chooses nothing but a cap, unless the runtime's wrapper permits it. The wrapper can also set each choice itself."""

from harness import expect
from regressions.containers.area import play, write_wrapper


def scene(yard, _):
    def run(name, settings, **notes):
        runtime = write_wrapper(yard.folder, yard.rack.dir, **{"permit": ""} | settings)
        return yard.call(runtime, "run", "-b", yard.bundle(name, "true", **notes), name)

    def refused(settings, **notes):
        status, said = run("refused", settings, **notes)
        expect(f"{notes} gave {said!r}", (status, "FATEWIRE_PERMIT" in said, yard.task("refused")), (1, True, {}))

    (other := yard.folder / "other").symlink_to(yard.rack.dir)
    choices = {"rack": "0", "tenant": "shop", "fate": "unmirrored", "group": "site", "on": "r0-proc0"}
    choices |= {"memory_on": "r0-mem0", "dir": str(other)}
    for name, value in choices.items():
        refused({}, **{name: value})
    refused({"permit": "fate=mirrored group"}, fate="unmirrored")
    refused({"fate": "mirrored"}, fate="unmirrored")

    permits = " ".join(f"{name.replace('_', '-')}={value}" for name, value in choices.items())
    for name, settings, notes in [
        ("set", choices, {}),
        ("repeated", choices, choices),
        ("listed", {"permit": permits, "memory_on": "missing"}, choices),
        ("open", {"permit": "tenant fate"}, {"tenant": "shop", "fate": "unmirrored"}),
    ]:
        expect(f"the run of {name}", run(name, settings, **notes), (0, ""))
        expect(f"the choices of {name}", [yard.task(name)[key] for key in ("tenant", "class")], ["shop", "unmirrored"])


play(scene)
