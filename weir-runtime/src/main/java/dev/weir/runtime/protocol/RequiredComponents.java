package dev.weir.runtime.protocol;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import dev.weir.api.internal.RecordReflection;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;

/** Makes Jackson refuse an absent or null component or element that is not {@code @Nullable}. */
final class RequiredComponents extends JacksonAnnotationIntrospector {
  private static final long serialVersionUID = 1;

  @Override
  public JsonSetter.Value findSetterInfo(Annotated member) {
    if (!(member instanceof AnnotatedParameter parameter)
        || !parameter.getDeclaringClass().isRecord()) return super.findSetterInfo(member);
    RecordComponent component =
        parameter.getDeclaringClass().getRecordComponents()[parameter.getIndex()];
    boolean hasNullableElements =
        component.getAnnotatedType() instanceof AnnotatedParameterizedType generic
            && Arrays.stream(generic.getAnnotatedActualTypeArguments())
                .anyMatch(RecordReflection::isNullable);
    return JsonSetter.Value.construct(
        RecordReflection.isNullable(component) ? Nulls.DEFAULT : Nulls.FAIL,
        hasNullableElements ? Nulls.DEFAULT : Nulls.FAIL);
  }
}
