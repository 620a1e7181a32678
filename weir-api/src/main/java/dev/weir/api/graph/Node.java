package dev.weir.api.graph;

import java.util.List;

/** An operator. Its inputs are ports of nodes with a lower index, so the graph has no cycle. */
public sealed interface Node
    permits SourceNode,
        FunctionNode,
        AsyncNode,
        CombinerNode,
        SummationNode,
        KeyedNode,
        OutputNode {
  String name();

  List<Port> inputs();
}
