package dev.weir.cli.job;

import java.security.Provider;
import java.security.Security;
import java.util.Map;
import java.util.stream.Stream;
import javax.security.auth.callback.CallbackHandler;
import javax.security.sasl.SaslClient;
import javax.security.sasl.SaslClientFactory;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.security.oauthbearer.internals.OAuthBearerSaslClient.OAuthBearerSaslClientFactory;
import org.jspecify.annotations.Nullable;

/**
 * Gives each copy of the Kafka library its own OAuth client. The process keeps only the provider of
 * the first copy, which refuses the callback handlers of the others.
 */
final class KafkaOAuthProvider extends Provider {
  private static final long serialVersionUID = 1;
  private static final String MECHANISM = OAuthBearerLoginModule.OAUTHBEARER_MECHANISM;

  // A jar may have relocated the library to another package.
  private static final String HANDLER_SUFFIX = getNameSuffix(AuthenticateCallbackHandler.class);
  private static final String FACTORY_SUFFIX = getNameSuffix(OAuthBearerSaslClientFactory.class);

  private KafkaOAuthProvider() {
    super("WeirKafkaOAuth", "1", "Selects Kafka's OAuth client by the callback handler's loader");
    putService(
        new Service(this, "SaslClientFactory", MECHANISM, Factory.class.getName(), null, null) {
          @Override
          public Object newInstance(@Nullable Object parameter) {
            return new Factory();
          }
        });
  }

  static void installProvider() {
    Security.insertProviderAt(new KafkaOAuthProvider(), 1);
  }

  private static String getNameSuffix(Class<?> type) {
    return type.getName().substring("org.apache.kafka".length());
  }

  private static Stream<Class<?>> streamSupertypes(Class<?> type) {
    return Stream.<Class<?>>concat(
            Stream.of(type.getInterfaces()), Stream.ofNullable(type.getSuperclass()))
        .flatMap(parent -> Stream.concat(Stream.of(parent), streamSupertypes(parent)));
  }

  private static final class Factory implements SaslClientFactory {
    /** Returns null for a handler of another library, so that the next provider is asked. */
    @Override
    public @Nullable SaslClient createSaslClient(
        String[] mechanisms,
        @Nullable String authorizationId,
        String protocol,
        String serverName,
        @Nullable Map<String, ?> properties,
        @Nullable CallbackHandler handler)
        throws SaslException {
      if (handler == null) return null;
      Class<?> handlerType =
          streamSupertypes(handler.getClass())
              .filter(type -> type.getName().endsWith(HANDLER_SUFFIX))
              .findFirst()
              .orElse(null);
      if (handlerType == null) return null;
      try {
        return Class.forName(
                handlerType.getName().replace(HANDLER_SUFFIX, FACTORY_SUFFIX),
                true,
                handlerType.getClassLoader())
            .asSubclass(SaslClientFactory.class)
            .getConstructor()
            .newInstance()
            .createSaslClient(
                mechanisms, authorizationId, protocol, serverName, properties, handler);
      } catch (ClassNotFoundException _) {
        return null;
      } catch (ReflectiveOperationException exception) {
        throw new SaslException("Cannot create Kafka's OAuth client", exception);
      }
    }

    @Override
    public String[] getMechanismNames(@Nullable Map<String, ?> properties) {
      return new String[] {MECHANISM};
    }
  }
}
