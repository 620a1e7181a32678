package dev.weir.cli;

import static dev.weir.cli.testing.Weir.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.testing.Browser;
import dev.weir.cli.testing.CountingJob;
import dev.weir.cli.testing.ProcessTest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.logging.LogType;

/** The dashboard of a local cluster in headless Chromium. */
class DashboardTest extends ProcessTest {
  private static final String HEALTHY_MESSAGE = "Nothing holds the job up.";
  private static final String DATE_PATTERN =
      "\\d{4}-\\d\\d-\\d\\d \\d\\d:\\d\\d:\\d\\d UTC\\+05:30";

  private Browser browser;
  private ChromeDriver driver;

  @BeforeEach
  void startBrowser() throws Exception {
    browser = new Browser();
    driver = browser.getDriver();
    driver.executeCdpCommand("Emulation.setTimezoneOverride", Map.of("timezoneId", "Asia/Kolkata"));
  }

  @AfterEach
  void closeBrowser() {
    browser.close();
  }

  @Test
  void signsInAndShowsSlowTaskLostWorkersAndErrorText() throws Exception {
    weir.runCommand("cluster start --directory cluster --workers 3");
    weir.runCommand(
        "submit "
            + COUNTING_JOB
            + " --cluster cluster --parallelism 3 --rate 100000 --slow-key-delay-nanos 2000000");
    String link = weir.runCommand("dashboard --cluster cluster");
    signInWithCommandOfCard(link.substring(0, link.indexOf('#')));

    browser.waitForText(".stage.saturated .name", "counter"::equals);
    browser.waitForText(".edge.back-pressured", _ -> true);
    browser.waitForParts("#message", "counter", "limits the rate");
    browser.waitForParts("#watermarks tr", "counter", "numbers/0");
    checkPhaseNames();

    killProcesses("workers", worker -> !worker.get("name").asText().equals("worker-1"));
    browser.waitForParts(
        "#history tr",
        "recovery",
        "worker-2 was lost: its connection closed",
        "worker-3 was lost: its connection closed");
    browser.waitForParts("#lag .recovery-band", "worker-2");
    browser.waitForText("#summary", text -> text.startsWith("Workers: 1 "));

    Files.createFile(directory.resolve("fail"));
    browser.waitForText("#state", "halted"::equals);
    browser.waitForParts("#message", CountingJob.FAILURE_MARKUP);
    browser.waitForParts("#history td", CountingJob.FAILURE_MARKUP);
    assertThat(browser.readTexts("main img, main b")).isEmpty();
    assertThat(driver.getTitle()).isEqualTo("Weir");
    assertThat(driver.manage().logs().get(LogType.BROWSER).getAll()).isEmpty();
  }

  @Test
  void keepsHistoryAndEndedJobThroughLossOfLeader() throws Exception {
    weir.runCommand("cluster start --directory cluster --workers 2 --coordinators 2");
    weir.runCommand("submit " + COUNTING_JOB + " --cluster cluster --parallelism 2");
    openDashboard();
    browser.waitForParts("#checkpoints td", " ms");
    killProcesses("workers", worker -> worker.get("name").asText().equals("worker-2"));
    browser.waitForParts("#history tr", "recovery", "worker-2");
    browser.waitForText("#state", "running"::equals);
    Files.createFile(directory.resolve("fail"));
    browser.waitForText("#state", "halted"::equals);
    List<String> figures = browser.readTexts("#figures > div");
    assertThat(figures.getLast()).contains("1970-01-01");
    waitUntil(
        () -> weir.readJson("status --cluster cluster").at("/jobs/0/halts").size(),
        count -> count == 1);
    driver.executeAsyncScript("navigator.serviceWorker.ready.then(() => arguments[0]())");

    killProcesses("coordinators", coordinator -> coordinator.get("leader").asBoolean());
    browser.waitForParts("#notice", "does not answer", " s old", "Open http");
    driver.navigate().refresh();
    browser.waitForParts("#notice", "does not answer", " s old", "Open http");
    assertThat(browser.readTexts("#state, #jobs .badge")).containsExactly("unknown", "unknown");
    browser.saveScreenshot("lost-leader");

    driver.get(
        String.valueOf(driver.findElement(By.cssSelector("#notice a")).getDomProperty("href")));
    browser.waitForText("#state", "halted"::equals);
    driver.navigate().refresh();
    browser.waitForParts("#history tr", "lost", "The leader coordinator-");
    browser.waitForParts("#history tr", "lost", "The worker worker-2");
    browser.waitForParts("#history tr", "recovery", "worker-2 was lost");
    browser.waitForParts("#history tr", "halted", CountingJob.FAILURE_MARKUP);
    assertThat(browser.readTexts("#history td:first-child"))
        .allMatch(text -> text.matches(DATE_PATTERN));
    waitUntil(() -> browser.readTexts("#figures > div"), figures::equals);
    assertThat(browser.readTexts("#checkpoints td:first-child")).hasSize(1);
    assertThat(weir.runCommand("status --cluster cluster"))
        .containsPattern("LOST PROCESS.*\\s+worker-2");
    browser.saveScreenshot("failed-over");
  }

  @Test
  void showsStateOfEachJobAndSteadyHeadlineAtAnyWidth() throws Exception {
    weir.runCommand("cluster start --directory cluster --workers 1");
    weir.runCommand(
        "submit "
            + COUNTING_JOB
            + " --cluster cluster --burst-period-millis 2000 --rate 5000 --slow-key-delay-nanos 600000");
    Files.writeString(
        Files.createDirectory(directory.resolve("input")).resolve("part.jsonl"), createClockJump());
    weir.runCommand("submit meter --cluster cluster --input input --output meter-output");
    openDashboard();
    browser.waitForText("#jobs button[value=meter] .badge", "halted"::equals);
    browser.waitForText("#jobs button[value=counting] .badge", "running"::equals);

    // Each burst saturates a task for a part of its period, and the job keeps up.
    browser.waitForText("#message", HEALTHY_MESSAGE::equals);
    long endCheckpoint = readLatestCheckpoint() + 40;
    waitUntil(
        () -> {
          assertThat(browser.readTexts("#state, #message"))
              .containsExactly("running", HEALTHY_MESSAGE);
          return readLatestCheckpoint();
        },
        checkpoint -> checkpoint >= endCheckpoint);

    browser.setViewport(360, 2200);
    waitUntil(
        () ->
            driver.executeScript(
                "return [document.documentElement, ...document.querySelectorAll('#graph, #lag, #phases, #history, dd')].filter(node => node.scrollWidth > node.clientWidth).map(node => node.id || node.tagName).join()"),
        ""::equals);
    browser.saveScreenshot("narrow");

    browser.clickElement("#jobs button[value=meter] .badge");
    driver.navigate().refresh();
    browser.waitForText("#state", "halted"::equals);
    browser.waitForParts("#jobs button[aria-pressed=true]", "meter");
    assertThat(driver.executeScript("return document.documentElement.scrollWidth")).isEqualTo(360L);
    browser.saveScreenshot("narrow-halted");
  }

  @Test
  void warnsOfBrokenSinkAndShowsWaitingPublication() throws Exception {
    weir.runCommand("cluster start --directory cluster --workers 1");
    Path volume = Files.createDirectory(directory.resolve("volume"));
    weir.runCommand(
        "submit "
            + COUNTING_JOB.replace("--output output", "--output volume/output")
            + " --cluster cluster");
    openDashboard();
    browser.waitForParts("#phases .phase-5", "publish");

    Path detachedVolume = Files.move(volume, directory.resolve("detached"));
    Files.createFile(volume);
    browser.waitForText("#state", "degraded"::equals);
    browser.waitForText(
        "#phases .waiting", text -> text.matches(".*publish: waiting for [\\d.]+ s"));
    assertThat(weir.runCommand("status --cluster cluster"))
        .contains("Job counting is degraded: Cannot");
    browser.saveScreenshot("broken-sink");

    Files.delete(volume);
    Files.move(detachedVolume, volume);
    browser.waitForText("#state", "running"::equals);
  }

  @Test
  void keepsShownJobAndRefusesUnknownJobAndLongToken() throws Exception {
    weir.runCommand("cluster start --directory cluster --workers 1");
    weir.runCommand("submit " + COUNTING_JOB + " --cluster cluster");
    openDashboard();
    weir.runCommand(
        "submit "
            + COUNTING_JOB.replace("--output output", "--output other")
            + " --name added --cluster cluster");
    browser.waitForText("#jobs button[value=added]", _ -> true);
    assertThat(browser.readTexts("#jobs button[aria-pressed=true]").getFirst())
        .startsWith("counting");

    driver.executeScript("location.hash = 'job=nope'");
    browser.waitForParts("#unknown-job", "There is no job nope");
    assertThat(driver.findElement(By.id("job")).isDisplayed()).isFalse();

    driver.executeScript("location.hash = 'token=' + 'a'.repeat(9000)");
    browser.waitForParts("#notice", "The token does not belong to this cluster");
  }

  private void signInWithCommandOfCard(String url) throws Exception {
    driver.get(url);
    waitUntil(() -> driver.findElement(By.id("sign-in")).isDisplayed(), isShown -> isShown);
    assertThat(browser.readTexts("#jobs button")).isEmpty();
    String command = browser.readTexts("#token-command").getFirst();
    String token =
        weir.runCommand(command.replace("weir ", "").replace("CREDENTIALS", "cluster/credentials"));
    driver.findElement(By.id("token")).sendKeys(token + "\n");
  }

  private void openDashboard() throws Exception {
    String link = weir.runCommand("dashboard --cluster cluster");
    driver.get(link);
    browser.waitForText("#jobs button", _ -> true);
    assertThat(driver.getCurrentUrl()).isEqualTo(link.substring(0, link.indexOf('#')));
  }

  private void checkPhaseNames() throws Exception {
    String section =
        Files.readString(Path.of("../docs/operations.md"))
            .split("### Checkpoint phases", 2)[1]
            .split("\n#", 2)[0];
    List<String> names =
        Pattern.compile("(?m)^\\| `(\\w+)`")
            .matcher(section)
            .results()
            .map(match -> match.group(1))
            .toList();
    List<String> chartNames =
        names.stream().filter(name -> !name.equals("trigger_to_save")).toList();
    browser.waitForParts("#phases title", "alignment");
    assertThat(browser.readTexts("#checkpoints th")).containsSequence(names);
    assertThat(browser.readTexts("#legend span"))
        .map(text -> text.substring(1))
        .isEqualTo(chartNames);
    assertThat(browser.readTexts("#phases title").subList(0, chartNames.size()))
        .map(text -> text.replaceAll(".*, |:.*", ""))
        .isEqualTo(chartNames);
    assertThat(weir.runCommand("checkpoints counting --cluster cluster"))
        .containsPattern("(?i)" + String.join(" +", names));
  }

  private long readLatestCheckpoint() {
    return browser.readTexts("#checkpoints td:first-child").stream()
        .mapToLong(Long::parseLong)
        .max()
        .orElse(0);
  }

  private void killProcesses(String field, Predicate<JsonNode> filter) throws Exception {
    weir.readJson("status --cluster cluster")
        .get(field)
        .valueStream()
        .filter(filter)
        .map(process -> ProcessHandle.of(process.get("pid").asLong()).orElseThrow())
        .toList()
        .forEach(ProcessHandle::destroyForcibly);
  }

  /** The third reading is older than the retention, which halts the meter job. */
  private static String createClockJump() {
    String reading =
        "{\"meter_id\":1,\"feeder_id\":1,\"energy_milliwh\":1,\"timestamp\":%1$d,\"received_at\":%1$d}\n";
    return reading.formatted(Instant.parse("2026-06-01T00:00:00Z").toEpochMilli()).repeat(2)
        + reading.formatted(Instant.parse("2020-01-01T00:00:00Z").toEpochMilli());
  }
}
