package dev.weir.cli;

import static dev.weir.cli.testing.Weir.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.testing.CountingJob;
import dev.weir.cli.testing.ProcessTest;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.function.Predicate;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;

/** The dashboard of a real cluster in headless Chromium. */
class DashboardTest extends ProcessTest {
  private static final Logger SELENIUM_LOGGER = Logger.getLogger("org.openqa.selenium");

  private ChromeDriver browser;

  @Test
  void showsSlowTaskRecoveryAndErrorText() throws Exception {
    weir.runCommand("cluster start --directory cluster --workers 2");
    weir.runCommand(
        "submit "
            + COUNTING_JOB
            + " --cluster cluster --rate 100000 --slow-key-delay-nanos 2000000");
    String link = weir.runCommand("dashboard --cluster cluster");
    String url = link.substring(0, link.indexOf('#'));
    browser = startBrowser();
    try {
      browser.get(url);
      waitUntil(() -> browser.findElement(By.id("sign-in")).isDisplayed(), isShown -> isShown);
      assertThat(readTexts("#jobs button")).isEmpty();

      browser.get(link);
      waitForText(".stage.saturated .name", "counter"::equals);
      waitForText(".edge.back-pressured", _ -> true);
      waitForText("#message", text -> text.contains("counter"));
      waitForText("#phases title", text -> text.contains("alignment"));
      assertThat(browser.getCurrentUrl()).isEqualTo(url);

      long pid = weir.readJson("status --cluster cluster").at("/workers/1/pid").asLong();
      ProcessHandle.of(pid).orElseThrow().destroyForcibly();
      waitForText("#recoveries tr", text -> text.contains("fault") && text.contains("worker-2"));
      waitForText("#lag .recovery-band", text -> text.contains("worker-2"));
      waitForText("#summary", text -> text.startsWith("Workers: 1 "));

      Files.createFile(directory.resolve("fail"));
      waitForText("#state", "halted"::equals);
      waitForText("#message", text -> text.contains(CountingJob.FAILURE_MARKUP));
      waitForText("#recoveries td", text -> text.contains(CountingJob.FAILURE_MARKUP));
      assertThat(readTexts("main img, main b")).isEmpty();
      assertThat(browser.getTitle()).isEqualTo("Weir");
      assertThat(browser.manage().logs().get(LogType.BROWSER).getAll()).isEmpty();

      weir.runCommand("cluster stop --directory cluster");
      waitForText("#notice", text -> text.startsWith("Cannot update"));
    } finally {
      browser.quit();
    }
  }

  private void waitForText(String selector, Predicate<String> condition) throws Exception {
    waitUntil(() -> readTexts(selector), texts -> texts.stream().anyMatch(condition));
  }

  /** Reads in one script, because the page replaces its elements at each refresh. */
  @SuppressWarnings("unchecked")
  private List<String> readTexts(String selector) {
    return (List<String>)
        browser.executeScript(
            "return [...document.querySelectorAll(arguments[0])].map(node => node.textContent)",
            selector);
  }

  /** Both programs are named explicitly, so that Selenium downloads and reports nothing. */
  private ChromeDriver startBrowser() throws IOException {
    SELENIUM_LOGGER.setLevel(Level.SEVERE);
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--no-first-run",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--window-size=1400,1100");
    if (System.getProperty("user.name").equals("root")) options.addArguments("--no-sandbox");
    return new ChromeDriver(
        new ChromeDriverService.Builder()
            .usingDriverExecutable(findProgram("chromedriver"))
            .build(),
        options);
  }

  private static File findProgram(String name) throws IOException {
    Process process =
        new ProcessBuilder("../scripts/install-test-servers", "--print-path", name).start();
    String path =
        new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
    assertThat(path).as("the path of %s; run scripts/install-test-servers", name).isNotEmpty();
    return new File(path);
  }
}
