package dev.weir.cli;

import dev.weir.cli.chaos.ChaosCommand;
import dev.weir.cli.client.BackupCommand;
import dev.weir.cli.client.ControlCommands;
import dev.weir.cli.client.ScheduleCommand;
import dev.weir.cli.client.StatusCommands;
import dev.weir.cli.client.SubmitCommands;
import dev.weir.cli.cluster.ClusterCommand;
import dev.weir.cli.demo.DemoCommand;
import dev.weir.cli.node.CoordinatorCommand;
import dev.weir.cli.node.CredentialsCommand;
import dev.weir.cli.node.WorkerCommand;
import dev.weir.cli.node.ZooKeeperCommand;
import dev.weir.cli.run.RunCommand;
import dev.weir.cli.state.StateCommand;
import dev.weir.tools.GenerateCommand;
import dev.weir.tools.LagCommand;
import dev.weir.tools.VerifyCommand;
import java.util.LinkedHashMap;
import java.util.Map;

/** The subcommands. */
final class Commands {
  private Commands() {}

  /** Returns the classes by name, in the order of the help text. None is initialized. */
  static Map<String, Class<?>> listCommands() {
    Map<String, Class<?>> commands = new LinkedHashMap<>();
    commands.put("demo", DemoCommand.class);
    commands.put("run", RunCommand.class);
    commands.put("cluster", ClusterCommand.class);
    commands.put("submit", SubmitCommands.Submit.class);
    commands.put("status", StatusCommands.Status.class);
    commands.put("jobs", StatusCommands.Jobs.class);
    commands.put("checkpoints", StatusCommands.Checkpoints.class);
    commands.put("dashboard", StatusCommands.Dashboard.class);
    commands.put("savepoint", ControlCommands.Savepoint.class);
    commands.put("schedule", ScheduleCommand.class);
    commands.put("backup", BackupCommand.class);
    commands.put("restore", SubmitCommands.Restore.class);
    commands.put("stop", ControlCommands.Stop.class);
    commands.put("cancel", ControlCommands.Cancel.class);
    commands.put("delete", ControlCommands.Delete.class);
    commands.put("resume", SubmitCommands.Resume.class);
    commands.put("upgrade", SubmitCommands.Upgrade.class);
    commands.put("rescale", ControlCommands.Rescale.class);
    commands.put("drain", ControlCommands.Drain.class);
    commands.put("state", StateCommand.class);
    commands.put("credentials", CredentialsCommand.class);
    commands.put("coordinator", CoordinatorCommand.class);
    commands.put("worker", WorkerCommand.class);
    commands.put("zookeeper", ZooKeeperCommand.class);
    commands.put("generate", GenerateCommand.class);
    commands.put("verify", VerifyCommand.class);
    commands.put("lag", LagCommand.class);
    commands.put("chaos", ChaosCommand.class);
    return commands;
  }
}
