package dev.weir.connectors.kafka.source;

import dev.weir.api.TableChange;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.Message;
import dev.weir.api.source.MessageFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the records of a {@link TableReread}. A record with an invalid value leaves the earlier
 * row in the table, although compaction removes that row's record. Its key is therefore needed.
 */
final class RereadFormat {
  private enum Marker {
    INVALID_VALUE
  }

  private RereadFormat() {}

  static boolean hasInvalidValue(Object record) {
    return record instanceof TableChange<?, ?> change && change.row() instanceof Marker;
  }

  static <T> InputFormat<T> createFormat(InputFormat<T> format) {
    return format instanceof MessageFormat<?, T> messages ? wrapMapper(messages) : format;
  }

  @SuppressWarnings("unchecked") // The row of a reread record is never read.
  private static <V, T> InputFormat<T> wrapMapper(MessageFormat<V, T> format) {
    return new MessageFormat<V, T>(
        format.valueFormat(),
        message -> {
          try {
            return format.mapper().mapMessage(message);
          } catch (InvalidRecordException exception) {
            if (message.hasValue()
                && format.mapper().mapMessage(new Tombstone<>(message))
                    instanceof TableChange<?, ?> deletion)
              return (T) new TableChange<>(deletion.key(), Marker.INVALID_VALUE);
            throw exception;
          }
        });
  }

  /** A message without its value, from which a job's mapper can still take the key. */
  private record Tombstone<V>(Message<V> message) implements Message<V> {
    @Override
    public boolean hasValue() {
      return false;
    }

    @Override
    public V getValue() throws InvalidRecordException {
      throw new InvalidRecordException("the record value is null");
    }

    @Override
    public byte @Nullable [] getKey() {
      return message.getKey();
    }

    @Override
    public String getKeyText() throws InvalidRecordException {
      return message.getKeyText();
    }

    @Override
    public <K> K decodeKey(InputFormat<K> keyFormat) throws InvalidRecordException {
      return message.decodeKey(keyFormat);
    }

    @Override
    public List<Header> getHeaders() throws InvalidRecordException {
      return message.getHeaders();
    }

    @Override
    public long getTimestamp() throws InvalidRecordException {
      return message.getTimestamp();
    }
  }
}
