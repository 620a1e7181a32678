# Planning a restore

## Problem

`JobPreparer` mixed the checks of an upgrade with calls to the store, the input and the output, and with special cases for five manifest versions. Fifty-three bugs concerned those checks.
A version that had added a function or source could also not be rolled back, because the previous jar was refused.

## Decision

`RestorePlanner.planRestore(checkpoint, spec)` is a pure function in the package `restore`, and `ArchitectureTest` keeps I/O out of that package. `JobPreparer` only gathers its arguments and stores its result.
The package `migration` completes an older manifest before the planner sees it. A saved source, function or state may be absent if the command names it with `--drop-saved`.

## Options

| Option | Why not |
| --- | --- |
| Store no plan, and let each attempt derive it from the checkpoint and the spec | Start positions depend on the time of their discovery, and may take 34 MiB. A fork's copied roots and the sink's shard counts are results of I/O too. They do not fit into the job record, so an object must hold them. The plan is therefore still stored in the format of a manifest, and `CheckpointLog.saved` names it until tasks have saved a checkpoint |
| Require a new name for a relocated source | It would remove `ReplacedSource` and most of `StartPositions`, about 250 lines. But correcting the location of a source that has read nothing is documented, and users would gain nothing |
| `Pipeline.dropFunction(name)`, like `dropState` | A rollback runs the previous jar, which cannot name what a later one added |
| Keep the dropped names in the job's settings | They would silently permit a later loss of state under the same name. They belong to one command, and the stored plan shows what the same version has dropped |
| Refuse a dropped name that is not saved | A supervisor repeats `weir run` with the same flags. A mistyped name is still refused, because the real one is then missing |

Some readers outside `migration` still accept a null component of an older manifest, such as `JobShape.graph`. A recovery deploys from such a manifest without a preparation.
