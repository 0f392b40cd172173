package dev.fenceline.testkit.simulation;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Counts the objects that a node of the product retains, without the simulated world. */
final class ObjectCounter {
  private ObjectCounter() {}

  static int countReachableObjects(Object root) throws IllegalAccessException {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Object> pending = new ArrayList<>(List.of(root));
    while (!pending.isEmpty()) {
      Object object = pending.removeLast();
      if (object == null
          || object.getClass().getName().startsWith("dev.fenceline.testkit")
          || !visited.add(object)) {
        continue;
      }
      switch (object) {
        case Object[] array -> pending.addAll(Arrays.asList(array));
        case Collection<?> collection -> pending.addAll(collection);
        case Map<?, ?> map -> {
          pending.addAll(map.keySet());
          pending.addAll(map.values());
        }
        default -> addFields(object, pending);
      }
    }
    return visited.size();
  }

  private static void addFields(Object object, List<Object> pending) throws IllegalAccessException {
    for (Class<?> type = object.getClass();
        type.getName().startsWith("dev.fenceline");
        type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
          field.setAccessible(true);
          pending.add(field.get(object));
        }
      }
    }
  }
}
