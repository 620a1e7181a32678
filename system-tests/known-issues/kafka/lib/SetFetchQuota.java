import java.util.*;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.quota.*;

/** The arguments are the bootstrap servers, and the bytes per second for the anonymous user. */
public final class SetFetchQuota {
  public static void main(String[] arguments) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
      var entity = new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "ANONYMOUS"));
      var operation = new ClientQuotaAlteration.Op("consumer_byte_rate", Double.valueOf(arguments[1]));
      admin.alterClientQuotas(List.of(new ClientQuotaAlteration(entity, List.of(operation)))).all().get();
    }
  }
}
