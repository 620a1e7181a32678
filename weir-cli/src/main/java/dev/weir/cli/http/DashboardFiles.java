package dev.weir.cli.http;

import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import io.javalin.http.Context;
import java.util.Map;
import java.util.Objects;

/** Serves the dashboard's static files. Only the listed names can be read. */
final class DashboardFiles {
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "index.html", "text/html; charset=utf-8",
          "dashboard.css", "text/css",
          "dashboard.js", "text/javascript",
          "charts.js", "text/javascript",
          "elements.js", "text/javascript",
          "service-worker.js", "text/javascript",
          "icon.svg", "image/svg+xml");

  private DashboardFiles() {}

  static void sendFile(Context context, String fileName) {
    String contentType = CONTENT_TYPES.get(fileName);
    if (contentType == null) throw new CommandException(ExitCode.NOT_FOUND, "No such file");
    context
        .header("Service-Worker-Allowed", "/")
        .contentType(contentType)
        .result(
            Objects.requireNonNull(
                DashboardFiles.class.getResourceAsStream("dashboard/" + fileName)));
  }
}
