# Untested: this image has not been built.
# In an unpacked release archive: docker build -f deploy/Dockerfile -t weir .
FROM eclipse-temurin:25-jdk
RUN useradd --system --uid 10001 --create-home weir \
    && install --directory --owner weir /var/cache/weir
COPY bin/weir bin/compiler-commands /opt/weir/bin/
COPY scripts /opt/weir/scripts
COPY lib /opt/weir/lib
RUN /opt/weir/scripts/create-startup-cache
ENV PATH=/opt/weir/bin:$PATH
USER 10001
WORKDIR /home/weir
EXPOSE 7400 7410 7411
ENTRYPOINT ["weir"]
