package dev.weir.runtime.worker;

import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.exchange.PeerLinks;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.StaleWriteCounter;
import dev.weir.state.StateBackend;
import java.util.function.Consumer;

/** What all attempts on one worker share. */
record WorkerContext(
    Platform platform,
    WorkerSettings settings,
    EventLoop loop,
    StateBackend stateBackend,
    JobCatalog catalog,
    PeerLinks links,
    StaleWriteCounter staleWrites,
    Consumer<Report> reporter) {}
