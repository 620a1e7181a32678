import java.util.*;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.quota.*;

/** Sets the default consumer_byte_rate of each client id. The arguments are SERVERS and BYTES_PER_SECOND. */
public final class QuotaSetter {
  public static void main(String[] arguments) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
      var entity = new ClientQuotaEntity(Collections.singletonMap(ClientQuotaEntity.CLIENT_ID, null));
      var quota = new ClientQuotaAlteration.Op("consumer_byte_rate", Double.valueOf(arguments[1]));
      admin.alterClientQuotas(List.of(new ClientQuotaAlteration(entity, List.of(quota)))).all().get();
    }
  }
}
