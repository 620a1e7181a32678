package dev.weir.connectors.kafka;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobArguments;
import dev.weir.api.internal.PropertiesFile;
import dev.weir.connectors.PlainHttp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * The user's Kafka client properties, such as those of TLS and SASL.
 *
 * <p>Invariant: this object holds only the path of the file. The file has secrets, so each process
 * reads its own copy whenever it opens a client, and no message contains its values.
 */
public final class KafkaClientConfig {
  /** No client properties: plaintext without authentication. */
  public static final KafkaClientConfig EMPTY = new KafkaClientConfig("kafka-config", null);

  /** The system property with this process's zone, which is the default of {@code client.rack}. */
  public static final String ZONE_PROPERTY = "weir.zone";

  private static final String TOKEN_URL = "sasl.oauthbearer.token.endpoint.url";
  private static final String RACK = "client.rack";

  /** Properties for which any other value would break a guarantee, or export telemetry. */
  private static final Map<String, String> FIXED_VALUES =
      Map.of(
          "isolation.level", "read_committed",
          "auto.offset.reset", "none",
          "enable.auto.commit", "false",
          "allow.auto.create.topics", "false",
          "check.crcs", "true",
          "acks", "all",
          "enable.idempotence", "true",
          "enable.metrics.push", "false",
          "metric.reporters", "");

  /** Properties that would let something other than Weir choose or change records. */
  private static final Set<String> REFUSED_NAMES =
      Set.of(
          "group.id",
          "group.instance.id",
          "transactional.id",
          "transaction.two.phase.commit.enable",
          "interceptor.classes",
          "partitioner.class",
          "partitioner.ignore.keys",
          "key.serializer",
          "value.serializer",
          "key.deserializer",
          "value.deserializer");

  /** A malformed URL may lack its scheme or slashes. */
  private static final Pattern URL_USER_INFO = Pattern.compile("^(?:\\s*\\w*:?/+)?(.+@)");

  private static final int LOGIN_TIMEOUT_MILLIS = 10_000;

  private final String flagName;
  private final @Nullable Path file;
  private final boolean readsFromLeaders;

  private KafkaClientConfig(String flagName, @Nullable Path file) {
    this(flagName, file, false);
  }

  private KafkaClientConfig(String flagName, @Nullable Path file, boolean readsFromLeaders) {
    this.readsFromLeaders = readsFromLeaders;
    this.flagName = flagName;
    this.file = file;
  }

  /** Reads {@code --input-kafka-config}, or else {@code --kafka-config}. */
  public static KafkaClientConfig createForInput(JobArguments arguments) {
    return createFromFlags("input-kafka-config", arguments);
  }

  /** Reads {@code --output-kafka-config}, or else {@code --kafka-config}. */
  public static KafkaClientConfig createForOutput(JobArguments arguments) {
    return createFromFlags("output-kafka-config", arguments);
  }

  /** Returns these properties without {@code client.rack}, which selects followers. */
  public KafkaClientConfig excludeFollowers() {
    return new KafkaClientConfig(flagName, file, true);
  }

  @Nullable Path getFile() {
    return file;
  }

  /** Returns the rack whose followers a reader may fetch from. */
  public Optional<String> findRack(KafkaLocation location) throws IOException {
    return createClient(location, properties -> Optional.ofNullable((String) properties.get(RACK)));
  }

  /**
   * Returns a stock client, or a part of one, that {@code factory} creates from a mutable map of
   * the file's properties, the fixed properties and the location's {@code bootstrap.servers}.
   *
   * @throws ConfigurationException if the file or a property in it is invalid
   * @throws IOException if no bootstrap address can be resolved, or a login may succeed later
   */
  public <T> T createClient(KafkaLocation location, Function<Map<String, Object>, T> factory)
      throws IOException {
    Map<String, Object> properties = loadProperties();
    properties.putAll(FIXED_VALUES);
    properties.computeIfAbsent(RACK, _ -> System.getProperty(ZONE_PROPERTY));
    if (readsFromLeaders) properties.remove(RACK);
    properties.putIfAbsent("client.id", "weir");
    // The library's default is to wait forever for a token endpoint, under a process-wide lock.
    properties.putIfAbsent("sasl.login.connect.timeout.ms", LOGIN_TIMEOUT_MILLIS);
    properties.putIfAbsent("sasl.login.read.timeout.ms", LOGIN_TIMEOUT_MILLIS);
    properties.put("bootstrap.servers", location.getBootstrapServers());
    try {
      return ClientClassLoader.createClient(() -> factory.apply(properties));
    } catch (KafkaException | IllegalArgumentException | SecurityException exception) {
      // The exception is not kept as the cause, because its messages may quote secrets.
      String cause = describeWithoutSecrets(exception, properties);
      if (cause.contains("No resolvable bootstrap urls")
          || LoginFailures.isCreationTransient(exception)) {
        throw new IOException("Cannot reach Kafka at %s: %s".formatted(location, cause));
      }
      throw createError(cause);
    }
  }

  private static KafkaClientConfig createFromFlags(String flagName, JobArguments arguments) {
    KafkaClientConfig sharedConfig = createFromFlag(EMPTY.flagName, arguments, EMPTY);
    return createFromFlag(flagName, arguments, sharedConfig);
  }

  private static KafkaClientConfig createFromFlag(
      String flagName, JobArguments arguments, KafkaClientConfig defaultConfig) {
    return arguments
        .findSetting(flagName)
        .map(text -> new KafkaClientConfig(flagName, arguments.resolvePath(text)))
        .orElse(defaultConfig);
  }

  private Map<String, Object> loadProperties() {
    Map<String, String> properties = Map.of();
    if (file != null) {
      try {
        properties = PropertiesFile.readProperties(file);
      } catch (IOException | IllegalArgumentException exception) {
        throw new ConfigurationException(
            "Cannot read --%s=%s, which every coordinator and worker needs: %s"
                .formatted(flagName, file, exception));
      }
    }
    Map<String, Object> valuesByName = new HashMap<>();
    for (Map.Entry<String, String> property : properties.entrySet()) {
      String name = property.getKey();
      String value = property.getValue();
      String fixedValue = FIXED_VALUES.get(name);
      if (REFUSED_NAMES.contains(name)) {
        throw createError("%s cannot be set; remove it".formatted(name));
      }
      if (fixedValue != null && !fixedValue.equalsIgnoreCase(value.strip())) {
        throw createError("%s must be '%s'; remove it".formatted(name, fixedValue));
      }
      if (name.equals(TOKEN_URL) && value.strip().matches("(?i)http://.*"))
        PlainHttp.checkCredentialUrl(
            value.strip().replaceFirst("//.+@", "//"), TOKEN_URL + " of --" + flagName);
      valuesByName.put(name, value);
    }
    return valuesByName;
  }

  private ConfigurationException createError(String cause) {
    return new ConfigurationException("Invalid --%s=%s: %s".formatted(flagName, file, cause));
  }

  private static String describeWithoutSecrets(Throwable failure, Map<String, Object> properties) {
    StringBuilder messages = new StringBuilder();
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      // The JAAS parser quotes single tokens of its input, which may be parts of a password.
      if (Arrays.stream(cause.getStackTrace())
          .anyMatch(frame -> frame.getClassName().endsWith(".JaasConfig"))) {
        return "sasl.jaas.config is malformed";
      }
      // The message of a LoginException may be a whole stack trace.
      String message = String.valueOf(cause.getMessage()).split("\\R\\tat ", 2)[0];
      messages.append(messages.isEmpty() ? "" : ": ").append(message);
    }
    String description = messages.toString();
    for (Map.Entry<String, Object> property : properties.entrySet()) {
      // A password with a character such as a slash makes the parser quote a part of it.
      Matcher userInfo = URL_USER_INFO.matcher(String.valueOf(property.getValue()));
      if (property.getKey().endsWith(".url") && userInfo.find()) {
        description =
            description
                .replace(userInfo.group(1), "[hidden]@")
                .replaceFirst("(?s)(?<=is malformed).*", "");
      }
      if (property.getKey().matches(".*(password|secret|passphrase|jaas\\.config|\\.key)")
          && property.getValue() instanceof String secret
          && !secret.isBlank()) {
        description = description.replace(secret.strip(), "[hidden]");
      }
    }
    return description.replace('\n', ' ');
  }
}
