"""`rollex bench publish`: a full-size model is published and its learner restarted, under load."""
