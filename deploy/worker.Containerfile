# A worker in a container. docs/reference/worker.md has the commands.
FROM docker.io/library/python:3.12-slim
COPY pyproject.toml requirements.lock README.md /source/
COPY src /source/src
RUN pip install --no-cache-dir --constraint /source/requirements.lock /source \
    && useradd --create-home rollex \
    && install --directory --owner rollex --mode 700 /data
USER rollex
ENV ROLLEX_WORKER_DIR=/data
VOLUME /data
ENTRYPOINT ["rollex"]
CMD ["worker"]
