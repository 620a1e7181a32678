package dev.weir.api.graph;

import dev.weir.api.ConfigurationException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Refuses the graphs in which an {@link AsyncNode} would reorder records or miss a barrier. */
final class AsyncPaths {
  /** How the records of one stage reach a node. {@code lastCall} is empty without a call. */
  private record Path(String lastCall, boolean isGrouped) {}

  private AsyncPaths() {}

  static void checkPaths(List<Node> nodes) {
    List<Map<Integer, Path>> pathsByNode = new ArrayList<>();
    for (Node node : nodes) {
      Map<Integer, Path> pathsByStage = new HashMap<>();
      for (Port port : node.inputs())
        pathsByNode
            .get(port.nodeIndex())
            .forEach(
                (stage, path) ->
                    pathsByStage.merge(
                        stage, path, (first, second) -> mergePaths(node, first, second)));
      pathsByStage.replaceAll((_, path) -> extendPath(path, node));
      boolean startsStage = node instanceof SourceNode<?> || node instanceof KeyedNode<?, ?, ?>;
      pathsByNode.add(startsStage ? Map.of(pathsByNode.size(), new Path("", false)) : pathsByStage);
    }
  }

  private static Path mergePaths(Node node, Path first, Path second) {
    if (!first.lastCall().equals(second.lastCall()))
      throw new ConfigurationException(
          "\"%s\" gets records of one stream both through and past the asynchronous call \"%s\", which would reorder them. Pass all of them through one call, and return a completed future for those that need no request."
              .formatted(
                  node.name(), first.lastCall().isEmpty() ? second.lastCall() : first.lastCall()));
    return new Path(first.lastCall(), first.isGrouped() || second.isGrouped());
  }

  private static Path extendPath(Path path, Node node) {
    if (node instanceof CombinerNode<?> || node instanceof SummationNode<?>)
      return new Path(path.lastCall(), true);
    if (!(node instanceof AsyncNode<?, ?>)) return path;
    if (path.isGrouped())
      throw new ConfigurationException(
          "The asynchronous call \"%s\" follows combineRecords or sumRecords without a shuffle. Move it before them, or after the keyed function."
              .formatted(node.name()));
    return new Path(node.name(), false);
  }
}
