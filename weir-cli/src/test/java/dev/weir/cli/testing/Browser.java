package dev.weir.cli.testing;

import static dev.weir.cli.testing.Weir.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium, which reaches only 127.0.0.1. */
public final class Browser implements AutoCloseable {
  private static final Logger SELENIUM_LOGGER = Logger.getLogger("org.openqa.selenium");

  private final ChromeDriver driver;

  /** Both programs are named explicitly, so that Selenium downloads and reports nothing. */
  public Browser(String... extraArguments) throws IOException {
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
                "--window-size=1400,1100")
            .addArguments(extraArguments);
    if (System.getProperty("user.name").equals("root")) options.addArguments("--no-sandbox");
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver"))
                .build(),
            options);
  }

  public ChromeDriver getDriver() {
    return driver;
  }

  /** Reads in one script, because the page replaces its elements at each refresh. */
  @SuppressWarnings("unchecked")
  public List<String> readTexts(String selector) {
    return (List<String>)
        driver.executeScript(
            "return [...document.querySelectorAll(arguments[0])].map(node => node.textContent)",
            selector);
  }

  public void waitForText(String selector, Predicate<String> condition) throws Exception {
    waitUntil(() -> readTexts(selector), texts -> texts.stream().anyMatch(condition));
  }

  /** Waits for one element whose text contains all of {@code expectedParts}. */
  public void waitForParts(String selector, String... expectedParts) throws Exception {
    waitForText(selector, text -> List.of(expectedParts).stream().allMatch(text::contains));
  }

  public void clickElement(String selector) {
    driver.executeScript("document.querySelector(arguments[0]).click()", selector);
  }

  public void setViewport(int width, int height) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  /** Saves the page as target/screenshots/NAME.png, for a person to look at. */
  public void saveScreenshot(String name) throws IOException {
    Path screenshotDirectory = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(
        screenshotDirectory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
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
